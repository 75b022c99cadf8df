package grouplog

import java.security.KeyStore
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager

/** The CAs that the app's other connections trust, as PEM. Go alone misses Android's updated ones, and those that an employer has installed. */
internal fun platformAuthorities(): String {
    val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(null as KeyStore?) }
    return factory.trustManagers.filterIsInstance<X509TrustManager>().flatMap { it.acceptedIssuers.asList() }
        .joinToString("") { "-----BEGIN CERTIFICATE-----\n${base64(it.encoded)}\n-----END CERTIFICATE-----\n" }
}
