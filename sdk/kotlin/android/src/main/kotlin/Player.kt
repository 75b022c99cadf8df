package grouplog.conformance

import android.app.Activity
import android.net.LocalServerSocket
import android.os.Bundle
import android.os.Process
import java.io.PrintStream
import kotlin.concurrent.thread

/** Runs the suite's Kotlin driver on a socket that adb forwards, and dies when that closes. */
open class Player : Activity() {
    override fun onCreate(restored: Bundle?) {
        super.onCreate(restored)
        if (restored != null) return finish() // Android has brought back one that the suite killed
        thread {
            try {
                val suite = LocalServerSocket(intent.getStringExtra("socket")).accept()
                System.setIn(suite.inputStream)
                System.setOut(PrintStream(suite.outputStream, true))
                println("ready")
                Class.forName("DriverKt").getMethod("main").invoke(null)
            } finally {
                Process.killProcess(Process.myPid())
            }
        }
    }
}

class Ana : Player()

class Ben : Player()

class Cy : Player()
