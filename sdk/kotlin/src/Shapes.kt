// Converts between the package's types and the JSON of docs/c.md.
package grouplog

import java.time.Instant
import java.util.Base64

@Suppress("UNCHECKED_CAST")
private fun Any?.members() = this as Map<String, Any?>

private fun Fields.text(name: String) = get(name) as String

private fun Fields.long(name: String) = get(name) as Long

private fun Fields.time(name: String) = (get(name) as Long?)?.let(Instant::ofEpochMilli)

private fun Fields.error() = get("error")?.let(::errorOf)

private inline fun <reified T : Enum<T>> Fields.enum(name: String) = enumValueOf<T>(text(name).uppercase())

internal fun <T> eachOf(json: Any?, decode: (Any?) -> T) = (json as List<*>).map(decode)

internal fun base64(bytes: ByteArray) = Base64.getEncoder().encodeToString(bytes)

private fun bytesOf(json: Any?) = Base64.getDecoder().decode(json as String)

internal fun Config.encode(path: String) = mapOf(
    "path" to path, "profile" to profile, "servers" to servers, "ca" to ca, "token" to token, "user" to user,
    "refreshes" to (refreshToken != null), "key" to key?.let(::base64), "patienceMs" to patience?.inWholeMilliseconds,
    "retainMs" to retain?.inWholeMilliseconds, "liveSilenceMs" to liveSilence?.inWholeMilliseconds, "appVersion" to appVersion,
    "cacheBytes" to cacheBytes, "meteredBytes" to meteredBytes, "proxy" to proxy,
    "systemCa" to if (ca.isNullOrEmpty()) platformAuthorities() else null,
)

internal fun encodeFields(fields: Fields): Fields {
    if (fields.values.none { it is ByteArray || it === Absent }) return mapOf("json" to fields)
    return mapOf(
        "json" to fields.filterValues { it !is ByteArray && it !== Absent },
        "bytes" to fields.filterValues { it is ByteArray }.mapValues { base64(it.value as ByteArray) },
        "absent" to fields.filterValues { it === Absent }.keys,
    )
}

private fun fieldsOf(json: Any?): Fields = with(json.members()) {
    val values = get("json").members()
    if (size == 1) return values
    values + get("bytes")?.members().orEmpty().mapValues { bytesOf(it.value) } +
        (get("absent") as List<*>?).orEmpty().map { it as String to Absent }
}

internal fun Ref.encode() = mapOf("region" to region, "type" to type, "id" to id)

private fun Fields.ref() = Ref(text("region"), text("type"), text("id"))

internal fun Edit.encode() = buildMap {
    putAll(ref.encode())
    put("op", if (op == Edit.Op.UNKNOWN) "" else op.name.lowercase())
    fields?.let { put("fields", encodeFields(it)) }
    require?.let { put("require", encodeFields(it)) }
    place?.let { put("place", it) }
    to?.let { put("to", it) }
    version?.let { put("from", it) }
    if (mustBeNew) put("ifNew", true)
    if (overwrite) put("overwrite", true)
}

private fun editOf(json: Any?) = with(json.members()) {
    Edit(
        if (text("op") == "") Edit.Op.UNKNOWN else enum("op"),
        ref(), get("fields")?.let(::fieldsOf), get("place") as String?, get("to") as String?,
        get("require")?.let(::fieldsOf), get("ifNew") == true, get("overwrite") == true,
    )
}

internal fun Need.encode() = mapOf("region" to region, "type" to type, "under" to under, "from" to from, "to" to to)

internal fun needOf(json: Any?) = with(json.members()) {
    Need(text("region"), text("type"), get("under") as String?, get("from") as String?, get("to") as String?)
}

internal fun encodeQuery(sql: String, args: Array<out Any?>) =
    mapOf("sql" to sql, "args" to args.map { if (it is ByteArray) mapOf("bytes" to base64(it)) else it })

internal fun GeoCircle.encode() = mapOf("latitude" to latitude, "longitude" to longitude, "radius" to radius)

internal fun Search.encode() = mapOf(
    "region" to region, "type" to type, "text" to text, "near" to near?.encode(), "where" to encodeQuery(where, args.toTypedArray()),
    "box" to box?.run { mapOf("south" to south, "west" to west, "north" to north, "east" to east) }, "limit" to limit,
)

internal fun foundOf(json: Any?) = with(json.members()) { Found(recordOf(get("record")), (get("distance") as Number).toDouble()) }

internal fun recordOf(json: Any?) = with(json.members()) {
    LocalRecord(ref(), text("place"), enum("state"), fieldsOf(get("fields")), text("version"))
}

internal fun rowOf(json: Any?): Row = json.members().mapValues { (_, cell) ->
    when (cell) {
        is Long -> cell
        is Number -> cell.toDouble()
        is Map<*, *> -> if ("json" in cell) fieldsOf(cell) else bytesOf(cell["bytes"])
        else -> cell
    }
}

internal fun tableOf(json: Any?) = with(json.members()) { Table(text("region"), text("type")) }

internal fun errorOf(json: Any?) = with(json.members()) { GrouplogException(text("code"), text("message")) }

internal fun problemOf(json: Any?) = with(json.members()) {
    Problem(
        long("id"), enum("kind"), text("code"), text("message"), Instant.ofEpochMilli(long("time")), long("call"), text("author"),
        editOf(get("edit")), fieldsOf(get("lost")), get("lostPlace") as String?, get("movedTo") as String?,
    )
}

internal fun callOf(json: Any?) = with(json.members()) {
    Call(long("id"), text("author"), time("time"), get("sent") == true, eachOf(get("edits"), ::editOf))
}

internal fun progressOf(json: Any?) = with(json.members()) {
    Progress(
        enum("activity"), get("server") as String?, time("retryAt"), error(), long("uploaded"), long("uploadTotal"),
        long("downloaded"), long("downloadTotal"), long("requests"), long("snapshots"), long("repairs"),
    )
}

private fun needStatusOf(json: Any?) = with(json.members()) {
    NeedStatus(needOf(get("need")), get("ready") == true, error(), long("downloaded"), long("downloadTotal"))
}

internal fun statusOf(json: Any?) = with(json.members()) {
    Status(
        progressOf(get("progress")), text("user"), long("unsaved"), get("waiting").members().mapValues { it.value as Long },
        long("unsentFiles"), long("problems"), time("lastSync"), eachOf(get("needs"), ::needStatusOf),
    )
}

internal fun Attachment.encode() = mapOf("\$file" to hash, "size" to size, "name" to name, "media_type" to mediaType).filterValues { it != null }

internal fun attachmentOf(json: Any?) = with(json.members()) {
    Attachment(text("\$file"), long("size"), get("name") as String?, get("media_type") as String?)
}

internal fun fileStatusOf(json: Any?) = with(json.members()) {
    FileStatus(text("hash"), enum("state"), long("size"), long("transferred"), error())
}

internal fun Prefetch.encode() = mapOf("need" to need.encode(), "maxBytes" to maxBytes)

internal fun prefetchOf(json: Any?) = with(json.members()) { Prefetch(needOf(get("need")), get("maxBytes") as Long?) }
