// Plays the app in the conformance suite. sdk/conformance/README.md describes the commands.
@file:Suppress("UNCHECKED_CAST")

import grouplog.*
import java.io.File
import java.lang.reflect.Modifier
import java.time.Instant
import java.util.Base64
import java.util.concurrent.ConcurrentLinkedQueue
import java.util.concurrent.atomic.AtomicInteger
import kotlin.time.Duration.Companion.milliseconds
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*

private lateinit var tablet: Tablet
private val refreshes = AtomicInteger()
private val jobs = HashMap<Any?, Pair<Deferred<Any?>, Collection<Any?>>>()

private fun Fields.text(name: String) = get(name) as String
private fun Fields.int(name: String) = (get(name) as Long).toInt()
private fun Fields.each(name: String) = (get(name) as List<Fields>?).orEmpty()

private fun ref(text: Any?) = (text as String).split("/").let { Ref(it[0], it[1], it[2]) }

private fun need(data: Any?) = with(data as Fields) {
    Need(text("region"), text("type"), get("under") as String?, get("from") as String?, get("to") as String?)
}

private fun Fields.names() = (get("fields") as List<String>).toTypedArray()

private fun Fields.real(name: String) = (get(name) as Number).toDouble()

private fun circle(data: Any?) = with(data as Fields) { GeoCircle(real("latitude"), real("longitude"), real("radius")) }

private fun search(data: Any?, args: List<Any?>) = with(data as Fields) {
    val box = (get("box") as Fields?)?.run { GeoBox(real("south"), real("west"), real("north"), real("east")) }
    Search(
        get("region") as String?, get("type") as String?, get("text") as String?, box, get("near")?.let(::circle),
        get("where") as String? ?: "", args, (get("limit") as Long?)?.toInt(),
    )
}

private fun file(data: Any?) = with(data as Fields) { Attachment(text("\$file"), get("size") as Long) }

private fun value(data: Any?): Any? = when {
    data !is Map<*, *> -> data
    "\$absent" in data -> Absent
    "\$bytes" in data -> Base64.getDecoder().decode(data["\$bytes"] as String)
    "\$file" in data -> file(data)
    else -> data
}

private fun fields(data: Any?) = (data as Fields).mapValues { value(it.value) }

private fun edit(data: Fields): Edit {
    val ref = ref(data["ref"])
    var edit = when (data["op"]) {
        "put" -> Edit.put(ref, fields(data["fields"]))
        "patch" -> Edit.patch(ref, fields(data["fields"]))
        "add" -> Edit.add(ref, data["fields"] as Map<String, Number>)
        "append" -> Edit.append(ref, fields(data["fields"]))
        "delete" -> Edit.delete(ref)
        else -> Edit.move(ref, data.text("to"))
    }
    if ("place" in data) edit = edit.at(data.text("place"))
    if ("require" in data) edit = edit.onlyIf(fields(data["require"]))
    if ("from" in data) edit = if (data["from"] == null) edit.from(null) else edit.fromVersion(data.text("from"))
    if ("ifNew" in data) edit = edit.ifNew()
    return if ("overwrite" in data) edit.overwriting() else edit
}

private fun properties(item: Any): Fields = item.javaClass.declaredFields.filterNot { Modifier.isStatic(it.modifiers) }.flatMap {
    it.isAccessible = true
    when (it.name) {
        "ref" -> properties(it.get(item)).toList()
        "mustBeNew" -> listOf("ifNew" to it.get(item))
        else -> listOf(it.name to shown(it.get(item)))
    }
}.toMap()

private fun shown(item: Any?): Any? = when (item) {
    null, Unit -> null
    is Boolean, is Number, is String, is Attachment -> item
    Absent -> mapOf("\$absent" to true)
    is ByteArray -> mapOf("\$bytes" to Base64.getEncoder().encodeToString(item))
    is GrouplogException -> mapOf("code" to item.code)
    is Instant -> item.toEpochMilli()
    is Enum<*> -> item.name.lowercase()
    is Collection<*> -> item.map(::shown)
    is Map<*, *> -> item.mapValues { shown(it.value) }
    else -> properties(item)
}

private fun config(data: Fields): Config {
    val refresh: suspend () -> String = {
        refreshes.incrementAndGet()
        data.text("refresh").ifEmpty { error("the identity provider is down") }
    }
    return Config(
        servers = data["servers"] as List<String>, ca = data["ca"] as String?, token = data["token"] as String?, user = data["user"] as String?,
        key = value(data["key"]) as ByteArray?, patience = (data["patienceMs"] as Long?)?.milliseconds,
        proxy = data["proxy"] as String?, appVersion = data["appVersion"] as String?, refreshToken = refresh.takeIf { "refresh" in data },
    )
}

private fun AttachmentReader.saveAs(path: String) = inputStream().use { from -> File(path).outputStream().use(from::copyTo) }

private fun hours(record: LocalRecord?) = record!!.fields["hours"] as Long

private suspend fun run(c: Fields, seen: MutableCollection<Any?>): Any? {
    val args = (c["args"] as List<*>?).orEmpty().map(::value).toTypedArray()
    suspend fun follow(items: Flow<Any>) = items.collect(seen::add)
    return when (c["do"]) {
        "open" -> refreshes.set(0).also { tablet = Tablet.open(c.text("path"), config(c["config"] as Fields)) }
        "close" -> tablet.close()
        "suspend" -> tablet.suspendStore()
        "resume" -> tablet.resumeStore()
        "setToken" -> tablet.setToken(c.text("token"))
        "setUser" -> tablet.setUser(c.text("user"))
        "userOf" -> Tablet.userOf(c.text("token"))
        "refreshes" -> refreshes.get()
        "setNeeds" -> tablet.setNeeds(c.each("needs").map(::need))
        "needs" -> tablet.needs()
        "ready" -> tablet.ready(need(c["need"]))
        "apply" -> tablet.apply(c.each("edits").map(::edit))
        "unsaved" -> tablet.unsaved()
        "withdraw" -> tablet.withdraw(c["call"] as Long)
        "problems" -> tablet.problems()
        "resolve" -> tablet.resolve(c["ids"] as List<Long>, c.each("edits").map(::edit))
        "retryProblems" -> tablet.problems().let { all -> tablet.resolve(all.map { it.id }, all.map { it.edit }) }
        "get" -> tablet.get(ref(c["ref"]))
        "list" -> need(c["table"]).let { tablet.list(it.region, it.type) }
        "select" -> tablet.select(c.text("sql"), *args)
        "query" -> tablet.query(c.text("sql"), *args)
        "selectEach" -> tablet.selectEach(c.text("sql"), *args).count()
        "queryEach" -> tablet.queryEach(c.text("sql"), *args).count()
        "watchSelect" -> follow(tablet.watchSelect(c.text("sql"), *args))
        "watchQuery" -> follow(tablet.watchQuery(c.text("sql"), *args))
        "changes" -> follow(tablet.changes())
        "index" -> c.names().let { tablet.index(it[0], *it.copyOfRange(1, it.size)) }
        "dropIndex" -> c.names().let { tablet.dropIndex(it[0], *it.copyOfRange(1, it.size)) }
        "indexText" -> tablet.indexText(c.text("type"), *c.names())
        "indexLocation" -> tablet.indexLocation(c.text("type"), *c.names())
        "search" -> tablet.search(search(c["search"], args.asList()))
        "watchSearch" -> follow(tablet.watchSearch(search(c["search"], args.asList())))
        "needsAround" -> need(c["table"]).let { tablet.needsAround(it.region, it.type, circle(c["circle"])) }
        "sync" -> tablet.sync()
        "syncRecords" -> tablet.syncRecords()
        "syncFirst" -> c.each("needs").map(::need).let { tablet.syncFirst(it) { seen.add(tablet.ready(it[0])) } }
        "live" -> tablet.live()
        "linkUp" -> tablet.linkUp()
        "setMetered" -> tablet.setMetered(c["metered"] as Boolean)
        "syncFor" -> tablet.syncFor(c.int("limitMs").milliseconds)
        "setProxy" -> tablet.setProxy(c.text("proxy"))
        "status" -> tablet.status()
        "progress" -> follow(tablet.progress())
        "addFile" -> File(c.text("path")).inputStream().use { tablet.addFile(c.text("name"), it) }
        "attach" -> File(c.text("path")).inputStream().use { tablet.attach(ref(c["ref"]), c.text("field"), c.text("name"), it) }
        "filesIn" -> tablet.get(ref(c["ref"]))?.fields?.attachments()
        "fetch" -> tablet.fetch(ref(c["ref"]), file(c["file"])).saveAs(c.text("path"))
        "openFile" -> tablet.openFile(file(c["file"])).saveAs(c.text("path"))
        "removeFile" -> tablet.removeFile(file(c["file"]))
        "fileStatus" -> tablet.fileStatus(file(c["file"]))
        "unsentFiles" -> tablet.unsentFiles()
        "fileProgress" -> follow(tablet.fileProgress())
        "setPrefetch" -> tablet.setPrefetch(c.each("policies").map { Prefetch(need(it["need"]), it["maxBytes"] as Long?) })
        "prefetches" -> tablet.prefetches()
        "seen" -> jobs.getValue(c["job"]).second
        "await" -> jobs.getValue(c["job"]).first.await()
        "cancel" -> jobs.getValue(c["job"]).first.apply { cancelAndJoin() }.await()
        "repeatEdit" -> repeat(c.int("times")) {
            tablet.apply(Edit.patch(Ref("north", "order", "${it % c.int("among")}"), mapOf("visits" to c.int("first") + it)))
        }
        "repeatSelect" -> (0 until c.int("times")).sumOf { tablet.select(c.text("sql"), "crew ${it % c.int("among")}").sumOf(::hours) }
        "repeatGet" -> (0 until c.int("times")).sumOf { hours(tablet.get(Ref("north", "order", "${it % c.int("among")}"))) }
        else -> error("there is no command ${c["do"]}")
    }
}

private fun failure(error: Throwable): Fields {
    val code = (error as? GrouplogException)?.code ?: if (error is CancellationException) "cancelled" else "crash"
    return mapOf("error" to code, "message" to error.stackTraceToString())
}

fun main() = runBlocking(Dispatchers.IO) {
    val background = CoroutineScope(SupervisorJob() + Dispatchers.Default)
    for (line in System.`in`.bufferedReader().lineSequence()) {
        val command = Json.parse(line) as Fields
        val seen = ConcurrentLinkedQueue<Any?>()
        val answer = if ("as" in command) {
            jobs[command["as"]] = background.async(start = CoroutineStart.UNDISPATCHED) { run(command, seen) } to seen
            mapOf("ok" to null)
        } else {
            runCatching { mapOf("ok" to shown(run(command, seen))) }.getOrElse(::failure)
        }
        System.out.write((Json.stringify(answer) + "\n").encodeToByteArray())
        System.out.flush()
    }
}
