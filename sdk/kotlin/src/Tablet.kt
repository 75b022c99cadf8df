package grouplog

import java.io.InputStream
import kotlin.time.Duration
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.coroutines.withContext

/**
 * One device's store, and its connection to the cluster. Any thread may use it, the main one too.
 * A call sees every edit that began before it, finished or not.
 * Cancelling a coroutine ends its sync, query or transfer. Flows are cold, and those that watch complete when the tablet is closed.
 */
public class Tablet private constructor(private val handle: Long) : AutoCloseable {
    private val scope = CoroutineScope(Dispatchers.IO)

    public companion object {
        /** Opens the store in this file, or creates it. It does not use the network. */
        public suspend fun open(path: String, config: Config = Config()): Tablet {
            val request = withContext(Dispatchers.IO) { config.encode(path) } // it may read the platform's CAs
            return Tablet(await(LIBRARY, "open", request).handle).apply { config.refreshToken?.let(::serveTokens) }
        }

        /** The lasting id of the user that a token names. */
        public fun userOf(token: String): String = invokeBlocking(LIBRARY, "userOf", token).value as String
    }

    /** Ends any sync and every watch, and blocks until the store is released. Queued edits wait in it. */
    override fun close() {
        try {
            invokeBlocking(handle, "close")
        } catch (failure: GrouplogException) {
            if (failure.code != "closed") throw failure
        } finally {
            scope.cancel()
        }
    }

    /** Closes the store's files and lets go of their locks. Until [resumeStore], syncs and watches pause, and other calls fail. */
    public suspend fun suspendStore(): Unit = perform("suspend")

    public suspend fun resumeStore(): Unit = perform("resume")

    /** Replaces the token. Later edits belong to its user. */
    public suspend fun setToken(token: String): Unit = perform("setToken", token)

    /** Says who has signed in, when there is no token for them yet. Later edits are theirs. */
    public suspend fun setUser(user: String): Unit = perform("setUser", user)

    /** Replaces what the device wants, in the order of download. The store remembers it. */
    public suspend fun setNeeds(needs: List<Need>): Unit = perform("setNeeds", needs.map(Need::encode))

    public suspend fun needs(): List<Need> = eachOf(ask("needs"), ::needOf)

    /** Whether the device holds all of a need, as of some sync. */
    public suspend fun ready(need: Need): Boolean = ask("ready", need.encode()) as Boolean

    /**
     * Queues edits durably, and shows their effect at once. Those to one region all apply on the server, or none does.
     * Once it has begun, cancelling does not take them back.
     */
    public suspend fun apply(edits: List<Edit>): Unit = perform("apply", edits.map(Edit::encode))

    public suspend fun apply(vararg edits: Edit): Unit = apply(edits.asList())

    /** The calls that are not saved yet, oldest first. */
    public suspend fun unsaved(): List<Call> = eachOf(ask("unsaved"), ::callOf)

    /** Takes back a call that has not been sent. */
    public suspend fun withdraw(call: Long): Unit = perform("withdraw", call)

    /** The unresolved problems, oldest first. */
    public suspend fun problems(): List<Problem> = eachOf(ask("problems"), ::problemOf)

    /** Dismisses problems by id, and in the same transaction applies any edits that put them right. */
    public suspend fun resolve(ids: List<Long>, edits: List<Edit> = emptyList()): Unit =
        perform("resolve", mapOf("ids" to ids, "edits" to edits.map(Edit::encode)))

    public suspend fun resolve(id: Long, vararg edits: Edit): Unit = resolve(listOf(id), edits.asList())

    public suspend fun get(ref: Ref): LocalRecord? = ask("get", ref.encode())?.let(::recordOf)

    /** A table's records, by place and then id. */
    public suspend fun list(region: String, type: String): List<LocalRecord> = select("region = ? AND type = ? ORDER BY key", region, type)

    /** The records that match an SQL condition, which may end in ORDER BY or LIMIT. */
    public suspend fun select(where: String, vararg args: Any?): List<LocalRecord> =
        buildList { forEachRow("select", encodeQuery(where, args)) { add(recordOf(it)) } }

    /** [select] for a large result: it holds one page at a time, all as of one moment. */
    public fun selectEach(where: String, vararg args: Any?): Flow<LocalRecord> =
        flow { forEachRow("select", encodeQuery(where, args)) { emit(recordOf(it)) } }

    /** Runs read-only SQL over the view `records`. */
    public suspend fun query(sql: String, vararg args: Any?): List<Row> =
        buildList { forEachRow("query", encodeQuery(sql, args)) { add(rowOf(it)) } }

    /** [query] for a large result. */
    public fun queryEach(sql: String, vararg args: Any?): Flow<Row> = flow { forEachRow("query", encodeQuery(sql, args)) { emit(rowOf(it)) } }

    /** Emits the result of [select] at once, and then whenever it differs. */
    public fun watchSelect(where: String, vararg args: Any?): Flow<List<LocalRecord>> =
        follow("watchSelect", encodeQuery(where, args)) { eachOf(it, ::recordOf) }

    /** Emits the result of [query] at once, and then whenever it differs. */
    public fun watchQuery(sql: String, vararg args: Any?): Flow<List<Row>> = follow("watchQuery", encodeQuery(sql, args)) { eachOf(it, ::rowOf) }

    /** Emits the tables whose records, states or problems have changed since the last item. */
    public fun changes(): Flow<List<Table>> = follow("changes") { eachOf(it, ::tableOf) }

    /** Speeds up queries that compare or sort by `field(fields, 'name')`. The index stays in the store, and edits go on while it is built. */
    public suspend fun index(field: String, vararg more: String): Unit = perform("index", listOf(field, *more))

    public suspend fun dropIndex(field: String, vararg more: String): Unit = perform("dropIndex", listOf(field, *more))

    /** Says in which fields of a type a search looks for words. Other fields replace the index, and none drop it. */
    public suspend fun indexText(type: String, vararg fields: String): Unit = perform("indexText", mapOf("type" to type, "fields" to fields))

    /** The same for a type's location: a latitude's field and a longitude's, or one with a GeoJSON geometry. */
    public suspend fun indexLocation(type: String, vararg fields: String): Unit = perform("indexLocation", mapOf("type" to type, "fields" to fields))

    /** The records with some words or in an area: the nearest first, or else the best matches. */
    public suspend fun search(search: Search): List<Found> = eachOf(ask("search", search.encode()), ::foundOf)

    /** Emits the result of a search at once, and then whenever it differs. */
    public fun watchSearch(search: Search): Flow<List<Found>> = follow("watchSearch", search.encode()) { eachOf(it, ::foundOf) }

    /** Needs that cover a circle, in a table whose places are geohashes of at least so many characters. */
    public suspend fun needsAround(region: String, type: String, circle: GeoCircle, characters: Int = 8): List<Need> =
        eachOf(ask("needsAround", mapOf("region" to region, "type" to type, "circle" to circle.encode(), "characters" to characters)), ::needOf)

    /** Uploads the user's edits, brings every need up to date, and then transfers files. It rides out dropped links and failed servers. */
    public suspend fun sync() {
        await(handle, "sync")
    }

    /** [sync] without the files. */
    public suspend fun syncRecords() {
        await(handle, "syncRecords")
    }

    /** [sync] for a background task. It sends the edits first, stops at the limit, and tells whether it has finished. */
    public suspend fun syncFor(limit: Duration): Boolean = ask("syncFor", limit.inWholeMilliseconds) as Boolean

    /** [sync], which runs [ready] as soon as these needs are up to date. The rest downloads meanwhile. */
    public suspend fun syncFirst(needs: List<Need>, ready: suspend () -> Unit) {
        await(handle, "syncFirst", needs.map(Need::encode)).using { rest ->
            coroutineScope {
                launch { ready() }
                await(rest, "next")
            }
        }
    }

    /** Syncs and stays connected, until it is cancelled, the tablet is closed, or the server refuses the device. */
    public suspend fun live() {
        awaitUnlessClosed(handle, "live")
    }

    /** Tells a waiting sync that the network is back. */
    public suspend fun linkUp(): Unit = perform("linkUp")

    /** Replaces the proxy, for new connections. An empty text is the default. */
    public suspend fun setProxy(proxy: String): Unit = perform("setProxy", proxy)

    /** While the link is metered, large files travel only for [fetch]. */
    public suspend fun setMetered(metered: Boolean): Unit = perform("setMetered", metered)

    public suspend fun status(): Status = statusOf(ask("status"))

    /** Emits what syncing is doing, at once and then at each step. A slow collector gets the latest. */
    public fun progress(): Flow<Progress> = follow("progress", decode = ::progressOf)

    /** Copies a stream to the device, durably, and leaves it open. The name's extension gives the media type. */
    public suspend fun addFile(name: String, content: InputStream): Attachment = writeFile(handle, mapOf("name" to name), content)

    /** [addFile], and a patch that sets one field to the file. Later calls wait for it, but not for a stream that is slow to give its bytes. */
    public suspend fun attach(ref: Ref, field: String, name: String, content: InputStream): Attachment =
        writeFile(handle, mapOf("name" to name, "ref" to ref.encode(), "field" to field, "inTurn" to true), content)

    /** Opens a file that a record names, and first downloads what the device lacks of it. */
    public suspend fun fetch(ref: Ref, file: Attachment): AttachmentReader = read("fetch", mapOf("ref" to ref.encode(), "file" to file))

    /** Opens a file that is on the device, or fails with "file_not_held". */
    public suspend fun openFile(file: Attachment): AttachmentReader = read("openFile", file)

    /** Deletes a file from the device, even if it has not been uploaded. */
    public suspend fun removeFile(file: Attachment): Unit = perform("removeFile", file)

    public suspend fun fileStatus(file: Attachment): FileStatus = fileStatusOf(ask("fileStatus", file))

    /** The files that the cluster has not acknowledged, oldest first. */
    public suspend fun unsentFiles(): List<FileStatus> = eachOf(ask("unsentFiles"), ::fileStatusOf)

    /** Emits a file's status when its state changes and as its bytes travel. A slow collector gets the latest of each file. */
    public fun fileProgress(): Flow<FileStatus> = follow("fileProgress", decode = ::fileStatusOf)

    /** Replaces the needs whose files each sync downloads, most wanted first. */
    public suspend fun setPrefetch(policies: List<Prefetch>): Unit = perform("setPrefetch", policies.map(Prefetch::encode))

    public suspend fun prefetches(): List<Prefetch> = eachOf(ask("prefetches"), ::prefetchOf)

    private suspend fun perform(method: String, request: Any? = null) {
        await(handle, method, request)
    }

    private suspend fun ask(method: String, request: Any? = null) = await(handle, method, request).value

    private suspend fun read(method: String, request: Any) = await(handle, method, request).let { AttachmentReader(it.handle, it.value as Long) }

    private suspend inline fun forEachRow(method: String, query: Any, action: (Any?) -> Unit) {
        val first = await(handle, method, query)
        first.using { rest ->
            (first.value as List<*>).forEach(action)
            forEachItem(rest) { page -> (page as List<*>).forEach(action) }
        }
    }

    private fun <T> follow(method: String, request: Any? = null, decode: (Any?) -> T): Flow<T> = flow {
        await(handle, method, request).using { stream ->
            while (true) emit(decode((awaitUnlessClosed(stream, "next") ?: break).value))
        }
    }

    private fun serveTokens(refresh: suspend () -> String) = scope.launch {
        val requests = awaitUnlessClosed(handle, "tokenRequests")?.handle ?: return@launch
        while (true) {
            val request = (awaitUnlessClosed(requests, "next") ?: break).value
            launch {
                // Whatever it throws is the answer, even its own timeout: the sync would otherwise wait for ever.
                runCatching { await(handle, "answerToken", mapOf("request" to request, "token" to refresh())) }.onFailure {
                    awaitUnlessClosed(handle, "answerToken", mapOf("request" to request, "error" to "$it".encodeToByteArray().decodeToString()))
                }
            }
        }
    }
}
