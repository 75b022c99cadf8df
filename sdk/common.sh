# What the build scripts in this folder share.
sdk=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
out=$(dirname "$sdk")/dist/sdk
version=$(sed -n 's/^  "version": "\(.*\)",$/\1/p' "$sdk/typescript/package.json")
shim_flags=(-std=c11 -O2 -Wall -Wextra -Werror -shared -fPIC -I"$sdk/c/include")
mkdir -p "$out"

# build_core MODE FILE [LINKER FLAGS] builds the C library for $GOOS and $GOARCH with $CC.
build_core() {
	CGO_ENABLED=1 go -C "$sdk" build -buildmode="$1" -buildvcs=false -trimpath -ldflags "-s -extldflags '${3:-}'" -o "$2" ./c
	rm -f "${2%.*}.h" # cgo's own header, in whose place there is c/include/grouplog.h
}

jdk_home() { echo "${JAVA_HOME:-$(java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p')}"; }

# build_jar FILE compiles the Kotlin library, against the Java 8 API.
build_jar() {
	"${KOTLIN_HOME:?must name the folder that has bin/kotlinc and lib}/bin/kotlinc" -Werror -Wextra -Xexplicit-api=strict -Xjdk-release=8 -module-name grouplog \
		-cp "$KOTLIN_HOME/lib/kotlinx-coroutines-core-jvm.jar" -d "$1" "$sdk/kotlin/src"
}

copy_swift_package() {
	rm -rf "$1"
	mkdir -p "$1"
	cp -RL "$sdk/swift/Package.swift" "$sdk/swift/Sources" "$1/"
}
