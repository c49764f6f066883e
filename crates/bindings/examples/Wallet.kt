// A wallet with a link of its own: it opens a channel, pays, is paid, and stops in mid-payment.
//
// Arguments: DIRECTORY LEDGER GATEWAY PEER PAYEE
//
// GATEWAY is HOST:PORT of a node that takes frames over TCP, each after a 2-byte length. That
// stands in for Bluetooth. PEER and PAYEE are addresses (mpa1...).

import java.io.DataInputStream
import java.io.DataOutputStream
import java.io.IOException
import java.lang.ref.WeakReference
import java.net.Socket
import java.util.concurrent.Executors
import kotlin.concurrent.thread
import uniffi.meshpay.*

const val MTU_BYTES: UShort = 244u
const val LINK = 0u

class TcpRadio(gateway: String) : Radio {
    private val socket =
        Socket(gateway.substringBeforeLast(':'), gateway.substringAfterLast(':').toInt())
    private val output = DataOutputStream(socket.getOutputStream().buffered())
    private val writer = Executors.newSingleThreadExecutor()
    // The wallet holds its radio through native code, where the garbage collector sees no cycle.
    private var wallet = WeakReference<Wallet>(null)

    // The node calls these two methods from its own thread, so they must not block.
    override fun sendFrame(link: UInt, bytes: ByteArray) =
        writer.execute {
            // The reader reports the end of the connection.
            runCatching {
                output.writeShort(bytes.size)
                output.write(bytes)
                output.flush()
            }
            wallet.get()?.reportFrameSent(link)
        }

    override fun resetLinks() {
        writer.shutdown()
        socket.close()
    }

    // A phone would end its links here, and set an alarm. One TCP connection costs nothing.
    override fun stopScanning(checkInDelayMs: ULong) = Unit

    // A phone would scan for neighbors here, and hold a wake lock.
    override fun startScanning() = Unit

    fun attachWallet(wallet: Wallet) {
        this.wallet = WeakReference(wallet)
        socket.tcpNoDelay = true
        wallet.reportLinkUp(LINK, MTU_BYTES)
        val input = DataInputStream(socket.getInputStream().buffered())
        thread(isDaemon = true) {
            try {
                while (true) {
                    val frame = ByteArray(input.readUnsignedShort()).also(input::readFully)
                    wallet.reportFrameReceived(LINK, frame)
                }
            } catch (_: IOException) {
                wallet.reportLinkDown(LINK)
            }
        }
    }
}

fun waitUntil(isMet: () -> Boolean) {
    while (!isMet()) Thread.sleep(200)
}

fun main(arguments: Array<String>) {
    val (directory, ledger, gateway, peer, payee) = arguments
    // An app keeps the key in the platform's key store.
    val key = createWallet(directory)
    fun runWallet(use: (Wallet) -> Unit) {
        val radio = TcpRadio(gateway)
        val wallet = Wallet.start(directory, "ledger = '$ledger'", key, radio)
        try {
            radio.attachWallet(wallet)
            use(wallet)
        } finally {
            wallet.stop()
            radio.resetLinks()
        }
    }

    // An app stores a request before it sends it, and repeats it after a restart.
    val interruptedRequest = PayRequest(createPaymentId(), payee, amountCents = 400u)
    runWallet { wallet ->
        println("address ${wallet.getInfo().address}")
        waitUntil { wallet.visitLedger().balance.accountCents >= 5000u }
        wallet.openChannel(OpenChannelRequest(peer, depositCents = 5000u))
        waitUntil { wallet.visitLedger().balance.maxSendableCents > 0u }

        val request = PayRequest(createPaymentId(), payee, amountCents = 250u, isFirst = true, wait = Wait.FINAL)
        println("payment ${wallet.createPayment(request).status}")

        val events = wallet.subscribeEvents()
        println("invoice ${wallet.createInvoice(InvoiceRequest(amountCents = 100u)).text}")
        val event = generateSequence(events::waitForEvent).filterIsInstance<Event.Received>().first()
        println("received ${event.receipt.amountCents}")

        println("stopping at ${wallet.createPayment(interruptedRequest.copy(isFirst = true)).status}")
    }
    runWallet { wallet ->
        val payment = wallet.createPayment(interruptedRequest.copy(isRepeat = true, wait = Wait.FINAL))
        println("restarted ${payment.status} ${payment.receipt}")
        waitUntil { wallet.getInfo().statistics.busyChannelCount == 0uL }
        println("balance ${wallet.getInfo().balance.balanceCents}")
    }
}
