pluginManagement.repositories {
    google()
    gradlePluginPortal()
}
dependencyResolutionManagement.repositories {
    google()
    mavenCentral()
}
