plugins {
    id("com.android.application") version "8.13.0"
    kotlin("android") version "2.3.0"
}

android {
    namespace = "grouplog.conformance"
    compileSdk = 35
    defaultConfig {
        minSdk = 26
        targetSdk = 35
    }
    sourceSets["main"].java.srcDir("../test")
}

kotlin.jvmToolchain(17)

dependencies {
    implementation(files("../../../dist/sdk/grouplog.aar"))
    implementation("org.jetbrains.kotlinx:kotlinx-coroutines-android:1.10.2")
    implementation(kotlin("test"))
}
