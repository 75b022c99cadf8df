package grouplog

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.Job
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.withContext

/** A failure of the library, or a refusal by the cluster. [code] is stable, such as "precondition_failed": docs/c.md lists them. */
public class GrouplogException(public val code: String, message: String) : Exception(message)

internal const val LIBRARY = 0L
private const val JSON = 0
private const val FAILED = 2
private const val END = 3

/** jni.c implements this. */
internal object Native {
    init {
        System.loadLibrary("grouplog_jni")
    }

    external fun run(handle: Long, method: String, request: ByteArray, canceller: Long, receiver: Receiver, wait: Boolean)

    external fun canceller(): Long

    external fun release(handle: Long)
}

/** jni.c calls this. */
internal fun interface Receiver {
    fun complete(status: Int, handle: Long, data: ByteArray?)
}

/** It is parsed as it is made. */
internal class Reply(status: Int, val handle: Long, data: ByteArray?) {
    val bytes = data ?: throw OutOfMemoryError("a reply of the grouplog library does not fit in the heap")
    val value = if (status == JSON || status == FAILED) JsonReader(bytes).read() else null
    val ended = status == END

    init {
        if (status == FAILED) throw errorOf(value)
    }
}

/** One run of a method. */
private class Invocation : Receiver {
    val done = Job()
    private var status = 0
    private var handle = 0L
    private var data: ByteArray? = null

    override fun complete(status: Int, handle: Long, data: ByteArray?) {
        this.status = status
        this.handle = handle
        this.data = data
        done.complete()
    }

    fun reply() = Reply(status, handle, data)

    /** Runs a block with a canceller. If it fails, nobody will get the object that the method has made. */
    inline fun guarded(block: (Long) -> Reply): Reply {
        val canceller = Native.canceller()
        try {
            return block(canceller)
        } catch (failure: Throwable) {
            Native.release(handle)
            throw failure
        } finally {
            Native.release(canceller)
        }
    }
}

private fun encode(request: Any?) = when (request) {
    null -> ByteArray(0)
    is ByteArray -> request
    else -> Json.stringify(request).encodeToByteArray()
}

internal fun invokeBlocking(handle: Long, method: String, request: Any? = null): Reply =
    Invocation().also { Native.run(handle, method, encode(request), 0, it, true) }.reply()

// A method takes its turn in Native.run. So that calls keep their order, nothing may suspend or switch threads before that.

/**
 * Holds no thread while the method runs, even on Dispatchers.IO: it may wait for an attach or a query that needs one of those threads.
 * A cancelled call returns only once the method has ended.
 */
internal suspend fun await(handle: Long, method: String, request: Any? = null): Reply = with(Invocation()) {
    currentCoroutineContext().ensureActive()
    guarded { canceller ->
        Native.run(handle, method, encode(request), canceller, this@with, false)
        try {
            withContext(Dispatchers.IO) {
                done.join()
                reply()
            }
        } finally {
            Native.release(canceller)
            withContext(NonCancellable) { done.join() }
        }
    }
}

/** Runs a block with the object that a reply has brought, and releases it. */
internal inline fun <T> Reply.using(block: (Long) -> T): T = try {
    block(handle)
} finally {
    if (handle != 0L) Native.release(handle)
}

internal suspend inline fun forEachItem(stream: Long, action: (Any?) -> Unit) {
    while (stream != 0L) {
        val reply = await(stream, "next")
        if (reply.ended) return
        action(reply.value)
    }
}

/** For what is meant to last until the tablet is closed. */
internal suspend fun awaitUnlessClosed(handle: Long, method: String, request: Any? = null): Reply? = try {
    await(handle, method, request)
} catch (failure: GrouplogException) {
    if (failure.code != "closed") throw failure
    null
}
