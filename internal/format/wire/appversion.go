package wire

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var versionNumbers = regexp.MustCompile(`^v?(\d{1,18}(\.\d{1,18}){0,7})`)

// CheckMinAppVersion refuses a least version that is not numbers and dots alone.
func CheckMinAppVersion(version string) error {
	if versionNumbers.FindString(version) != version {
		return Refuse(CodeMalformed, "%.100q is not a version such as 2 or 2.10.1", version)
	}
	return nil
}

// AppIsOlder compares the numbers with which two versions begin, so 2.9 is older than 2.10, and 2.0-beta is 2. One without any counts as 0.
func AppIsOlder(version, least string) bool {
	return slices.Compare(numbersOf(version), numbersOf(least)) < 0
}

func numbersOf(version string) (numbers []uint64) {
	for part := range strings.SplitSeq(strings.TrimPrefix(versionNumbers.FindString(version), "v"), ".") {
		n, _ := strconv.ParseUint(part, 10, 64) // 0 if there is none
		numbers = append(numbers, n)
	}
	for len(numbers) > 0 && numbers[len(numbers)-1] == 0 {
		numbers = numbers[:len(numbers)-1]
	}
	return numbers
}
