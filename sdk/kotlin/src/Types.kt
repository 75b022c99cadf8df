package grouplog

import java.time.Instant
import kotlin.time.Duration

/** The region that every device may read. */
public const val FLEET: String = "_fleet"

/** A record's values by name: what [Json] takes and gives, a ByteArray for raw bytes, or [Absent]. */
public typealias Fields = Map<String, Any?>

/** A row by column name: null, Long, Double, String or ByteArray, and [Fields] in the column `fields`. */
public typealias Row = Map<String, Any?>

/** Removes a field in a patch, and requires that there is none in a condition. */
public data object Absent

public data class Table(val region: String, val type: String)

/** Names a record. */
public data class Ref(val region: String, val type: String, val id: String)

/** A table, whole or limited to the places [under] a prefix, or [from] one [to] another. */
public data class Need(val region: String, val type: String, val under: String? = null, val from: String? = null, val to: String? = null)

/** A record as the app sees it, with pending edits applied. Its [version] is for [Edit.fromVersion]. */
public data class LocalRecord(val ref: Ref, val place: String, val state: State, val fields: Fields, val version: String = "") {
    public enum class State { SYNCED, PENDING, SAVED, PROBLEM }
}

/** An area in WGS 84 degrees, with its edges. It crosses the 180th meridian if `west` is greater than `east`. */
public data class GeoBox(val south: Double, val west: Double, val north: Double, val east: Double)

/** A point in WGS 84 degrees, and a radius in metres. */
public data class GeoCircle(val latitude: Double, val longitude: Double, val radius: Double)

/** The records that meet all the conditions that are given. With no word and no area there are none. */
public data class Search(
    val region: String? = null,
    val type: String? = null,
    /** What a user has typed. Each word must start a word of the record. Words in double quotes must be whole, and follow each other. */
    val text: String? = null,
    val box: GeoBox? = null,
    val near: GeoCircle? = null,
    /** SQL over the columns of `records`. */
    val where: String = "",
    val args: List<Any?> = emptyList(),
    val limit: Int? = null,
)

/** A record that a search has found, and its metres from the centre of the search's circle. */
public data class Found(val record: LocalRecord, val distance: Double)

/** An edit that needs the app's attention. It stays in the store until it is resolved. */
public data class Problem(
    val id: Long,
    val kind: Kind,
    val code: String,
    val message: String,
    val time: Instant,
    /** The same for the edits of one call to one region. */
    val call: Long,
    val author: String,
    val edit: Edit,
    /** Of a conflict: the values that lost, whoever's they were. */
    val lost: Fields,
    val lostPlace: String?,
    val movedTo: String?,
) {
    public enum class Kind { CONFLICT, REJECTED, PARKED }
}

/** The edits of one [Tablet.apply] to one region, while they are not saved. One that is [sent] cannot be withdrawn. */
public data class Call(val id: Long, val author: String, val time: Instant?, val sent: Boolean, val edits: List<Edit>)

/** The running sync, or the last one. Amounts are in bytes. */
public data class Progress(
    val activity: Activity,
    val server: String?,
    val retryAt: Instant?,
    /** The latest failure, until a sync completes. */
    val error: GrouplogException?,
    val uploaded: Long,
    val uploadTotal: Long,
    val downloaded: Long,
    /** An estimate, which grows as each table begins. */
    val downloadTotal: Long,
    val requests: Long,
    val snapshots: Long,
    val repairs: Long,
) {
    public enum class Activity {
        IDLE, CONNECTING, UPLOADING, DOWNLOADING, WAITING_FOR_SERVER, WAITING_FOR_LINK, WAITING_FOR_TOKEN, BACKING_OFF, UP_TO_DATE,
    }
}

/** The bytes are of the latest download of its region and type. */
public data class NeedStatus(val need: Need, val ready: Boolean, val error: GrouplogException?, val downloaded: Long = 0, val downloadTotal: Long = 0)

public data class Status(
    val progress: Progress,
    val user: String,
    /** How many edits are not saved yet. */
    val unsaved: Long,
    /** Those of them that wait for another user's token, by user. */
    val waiting: Map<String, Long>,
    val unsentFiles: Long,
    val problems: Long,
    val lastSync: Instant?,
    val needs: List<NeedStatus>,
)

/** Refers to a file by the SHA-256 of its bytes. Put it in a field, a list or a map; [attachments] finds it again. */
public data class Attachment(val hash: String, val size: Long, val name: String? = null, val mediaType: String? = null)

/** How one file stands. [error] is why its last transfer failed. */
public data class FileStatus(val hash: String, val state: State, val size: Long, val transferred: Long, val error: GrouplogException?) {
    public enum class State { ABSENT, DOWNLOADING, CACHED, QUEUED, WAITING_FOR_WIFI, UPLOADING }
}

/** Has syncs download the files of a need's records, but for those over [maxBytes]. */
public data class Prefetch(val need: Need, val maxBytes: Long? = null)

/** How to reach a cluster. A tablet that only works offline needs none of it. */
public class Config(
    /** A connection profile's file. [servers], [ca] and [token] replace its own. */
    public val profile: String? = null,
    /** host:port of one or more nodes; the others are learned. */
    public val servers: List<String> = emptyList(),
    /** PEM certificates to trust in place of the system's. */
    public val ca: String? = null,
    public val token: String? = null,
    /** Who is signed in, if there is no token to say so. */
    public val user: String? = null,
    /** 32 random bytes that encrypt the store. */
    public val key: ByteArray? = null,
    /** A sync gives up after this long without progress. By default it never does. */
    public val patience: Duration? = null,
    /** How long saved edits are kept for a cluster that is restored from backup: 14 days by default. */
    public val retain: Duration? = null,
    /** How soon [Tablet.live] has left a server that went silent: 10 s by default. */
    public val liveSilence: Duration? = null,
    /** Bounds the attachments on the device: 2 GiB by default. */
    public val cacheBytes: Long? = null,
    /** The largest file that is uploaded or prefetched on a metered link: 1 MiB by default. */
    public val meteredBytes: Long? = null,
    /** Goes with each edit of a type that PostgreSQL owns, as it is when the edit is queued. */
    public val appVersion: String? = null,
    /** An HTTP proxy, such as "http://proxy.example.com:3128". */
    public val proxy: String? = null,
    /** Gets a token when there is none, or the server says that it has expired. If it throws, the sync fails with "no_token". */
    public val refreshToken: (suspend () -> String)? = null,
)
