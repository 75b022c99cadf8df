// What is particular to Kotlin. The conformance suite covers the rest.
import grouplog.*
import java.io.IOException
import java.io.InputStream
import java.io.SequenceInputStream
import java.math.BigDecimal
import java.math.BigInteger
import java.util.concurrent.CountDownLatch
import kotlin.io.path.createTempDirectory
import kotlin.test.*
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*

private val order = Ref("north", "order", "17")
private const val ENDLESS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)"

private fun test(name: String, config: Config = Config(), body: suspend CoroutineScope.(Tablet) -> Unit) {
    val folder = createTempDirectory("grouplog-").toFile()
    try {
        runBlocking {
            Tablet.open("$folder/store.db", config).use { tablet ->
                tablet.setNeeds(listOf(Need("north", "order")))
                withTimeout(120_000) { body(tablet) }
            }
        }
        println("ok: $name")
    } finally {
        folder.deleteRecursively()
    }
}

fun main() {
    test("each number comes back in a type that holds it") { tablet ->
        val exact = mapOf("long" to Long.MIN_VALUE, "wide" to BigInteger.ONE.shiftLeft(64), "price" to BigDecimal("0.10000000000000000000010"))
        tablet.apply(Edit.put(order, exact + mapOf("int" to 1, "double" to 0.1)), Edit.add(order, mapOf("double" to 0.2)))
        assertEquals(exact + mapOf("int" to 1L, "double" to BigDecimal("0.3")), tablet.get(order)?.fields)
        val row = tablet.query("SELECT ? AS n, 3.0 AS real, 9e999 AS inf", Long.MAX_VALUE).single()
        assertEquals(mapOf("n" to Long.MAX_VALUE, "real" to 3.0, "inf" to Double.POSITIVE_INFINITY), row)
    }

    test("Json reads what it writes, and nothing that is not JSON") {
        val text = """[1e99999999999,"\u0000\\\"😀",{"":[]},-0.5,null,true]"""
        assertEquals(text, Json.stringify(Json.parse(text)))
        assertEquals("😀/\n", Json.parse(""" "\ud83d\ude00\/\n" """))
        for (bad in listOf("", "[1,", "[1 2]", "\"a", "\"\\", "\"\\u12", "{1:2}", "tru", "1.", "-", "1 1", "[".repeat(100_000))) {
            assertFailsWith<IllegalArgumentException>(bad.take(20)) { Json.parse(bad) }
        }
    }

    test("a value that JSON would change is refused") { tablet ->
        val cycle = ArrayList<Any>().apply { add(this) }
        for (bad in listOf(Double.NaN, Float.POSITIVE_INFINITY, Any(), mapOf(1 to 2), listOf(ByteArray(1)), listOf(Absent), cycle)) {
            assertFailsWith<IllegalArgumentException> { tablet.apply(Edit.put(order, mapOf("bad" to bad))) }
        }
        assertEquals("invalid_request", assertFailsWith<GrouplogException> { tablet.apply(Edit.put(order.copy(id = "\ud800"), mapOf())) }.code)
        assertEquals(listOf(), tablet.unsaved())
    }

    test("a timeout ends a query") { tablet ->
        assertNull(withTimeoutOrNull(20) { tablet.query("$ENDLESS SELECT max(i) FROM n") })
    }

    test("leaving a flow frees its query") { tablet ->
        repeat(300) { tablet.queryEach("$ENDLESS SELECT zeroblob(300000) FROM n").first() } // more than may be open at once
    }

    test("many coroutines share a tablet while the heap is collected") { tablet ->
        tablet.apply(Edit.put(order, mapOf()))
        val last = async { tablet.watchSelect("true").first { it.single().fields["n"] == 200L } }
        List(200) {
            launch(Dispatchers.Default) {
                tablet.apply(Edit.add(order, mapOf("n" to 1)))
                if (it % 20 == 0) System.gc()
            }
        }.joinAll()
        assertEquals(order, last.await().single().ref)
    }

    test("a stream that fails attaches nothing") { tablet ->
        tablet.apply(Edit.put(order, mapOf()))
        val broken = object : InputStream() {
            override fun read() = throw IOException("unplugged")
        }
        assertFailsWith<IOException> { tablet.attach(order, "photo", "a.jpg", SequenceInputStream("half".byteInputStream(), broken)) }
        val content = ByteArray(700_000) { (it % 251).toByte() }
        val file = tablet.attach(order, "scan", "b.pdf", content.inputStream())
        assertEquals(listOf(file), tablet.get(order)?.fields?.attachments())
        assertEquals(1, tablet.unsentFiles().size)
        tablet.openFile(file).use { assertContentEquals(content.copyOfRange(5, content.size), it.read(5)) }
    }

    test("calls that one thread begins take effect in that order, as the user of that moment") { tablet ->
        tablet.apply(Edit.put(order, mapOf()))
        repeat(100) { round ->
            launch { tablet.setUser("ana") }
            for (typed in listOf("f", "fu", "fus", "fuse")) launch { tablet.apply(Edit.patch(order, mapOf("note" to "$typed $round"))) }
            val attaching = launch { tablet.attach(order, "photo", "a.jpg", "photo $round".byteInputStream()) }
            launch { tablet.setUser("ben") }.join()
            attaching.join()
            tablet.setUser("ana") // he cannot read her edits
            assertEquals(List(5) { "ana" }, tablet.unsaved().takeLast(5).map { it.author })
            assertEquals("fuse $round", tablet.get(order)?.fields?.get("note"))
        }
    }

    test("a call sees an attach that began before it") { tablet ->
        tablet.apply(Edit.put(order, mapOf()))
        val file = async { tablet.attach(order, "photo", "a.jpg", "photo".byteInputStream()) }
        val seen = async { tablet.get(order) }
        assertEquals(listOf(file.await()), seen.await()?.fields?.attachments())
    }

    test("more calls on Dispatchers.IO than it has threads do not stall earlier attaches") { tablet ->
        val orders = List(20) { order.copy(id = "$it") }
        tablet.apply(orders.map { Edit.put(it, mapOf()) })
        val files = orders.map { async(start = CoroutineStart.UNDISPATCHED) { tablet.attach(it, "photo", "a.jpg", it.id.repeat(5000).byteInputStream()) } }
        val threads = maxOf(64, Runtime.getRuntime().availableProcessors())
        val seen = List(2 * threads) { async(Dispatchers.IO) { tablet.list("north", "order").flatMap { it.fields.attachments() }.toSet() } }
        assertEquals(setOf(files.awaitAll().toSet()), seen.awaitAll().toSet())
    }

    test("a coroutine that is cancelled already begins nothing") { tablet ->
        for (dispatcher in listOf(Dispatchers.Default, Dispatchers.IO)) {
            launch(dispatcher) {
                cancel()
                tablet.apply(Edit.put(order, mapOf()))
            }.join()
        }
        assertEquals(listOf(), tablet.unsaved())
    }

    test("cancelling ends an attach whose stream is blocked") { tablet ->
        tablet.apply(Edit.put(order, mapOf()))
        val reading = CompletableDeferred<Unit>()
        val unblock = CountDownLatch(1)
        val blocked = object : InputStream() {
            override fun read(): Int {
                reading.complete(Unit)
                unblock.await()
                return -1
            }
        }
        val attaching = launch { tablet.attach(order, "photo", "a.jpg", blocked) }
        reading.await()
        try {
            withTimeout(30_000) { attaching.cancelAndJoin() }
        } finally {
            unblock.countDown()
        }
        assertEquals(mapOf(), tablet.get(order)?.fields)
        assertEquals(listOf(), tablet.unsentFiles())
    }

    test("more gets at once than queries may be open are all answered") { tablet ->
        val orders = List(2000) { order.copy(id = "$it") }
        val edited = launch { tablet.apply(orders.map { Edit.put(it, mapOf()) }) } // the gets gather behind it
        assertEquals(orders.size, orders.map { async { tablet.get(it)?.ref == it } }.awaitAll().count { it })
        edited.join()
    }

    val timesOut = Config(servers = listOf("127.0.0.1:1"), refreshToken = { withTimeout(1) { awaitCancellation() } })
    test("a refresh that times out fails the sync", timesOut) { tablet ->
        assertEquals("no_token", assertFailsWith<GrouplogException> { tablet.sync() }.code)
    }
}
