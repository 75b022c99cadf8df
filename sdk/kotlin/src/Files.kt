package grouplog

import java.io.InputStream
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.withContext

private const val PIECE_SIZE = 256 shl 10

/** The attachments that the fields refer to, by field name and then in the order of any list. */
public fun Fields.attachments(): List<Attachment> = eachOf(invokeBlocking(LIBRARY, "filesIn", encodeFields(this)).value, ::attachmentOf)

/** Takes its turn before it suspends. */
internal suspend fun writeFile(tablet: Long, request: Fields, content: InputStream): Attachment {
    currentCoroutineContext().ensureActive()
    return invokeBlocking(tablet, "addFile", request).using { writer ->
        withContext(Dispatchers.IO) {
            val piece = ByteArray(PIECE_SIZE)
            while (true) {
                val size = content.readCancellably(piece)
                if (size < 0) break
                await(writer, "write", piece.copyOf(size))
            }
            attachmentOf(await(writer, "finish").value)
        }
    }
}

/** A cancelled caller leaves the read behind. An interrupt would not end that of a pipe or a socket, and would close a channel. */
private suspend fun InputStream.readCancellably(into: ByteArray): Int {
    currentCoroutineContext().ensureActive()
    return CoroutineScope(Dispatchers.IO).async { read(into) }.await()
}

/** Reads an attachment, which stays on the device until the reader is closed. */
public class AttachmentReader internal constructor(private val handle: Long, public val size: Long) : AutoCloseable {
    /** Returns fewer bytes than asked only at the file's end. */
    public suspend fun read(offset: Long = 0, length: Int = size.toInt()): ByteArray {
        val bytes = ByteArray(minOf(length.toLong(), maxOf(size - offset, 0)).toInt())
        for (at in bytes.indices step PIECE_SIZE) await(handle, "read", piece(offset + at, bytes.size - at)).bytes.copyInto(bytes, at)
        return bytes
    }

    /** A blocking stream from the file's start, as image decoders want. Closing it closes the reader. */
    public fun inputStream(): InputStream = object : InputStream() {
        private var position = 0L

        override fun read(): Int = ByteArray(1).let { if (read(it, 0, 1) < 0) -1 else it[0].toInt() and 0xff }

        override fun read(into: ByteArray, offset: Int, length: Int): Int {
            if (position >= size) return -1
            val bytes = invokeBlocking(handle, "read", piece(position, length)).bytes
            bytes.copyInto(into, offset)
            position += bytes.size
            return bytes.size
        }

        override fun close() = this@AttachmentReader.close()
    }.buffered(PIECE_SIZE)

    private fun piece(offset: Long, length: Int) = mapOf("offset" to offset, "size" to minOf(length, PIECE_SIZE))

    override fun close(): Unit = Native.release(handle)
}
