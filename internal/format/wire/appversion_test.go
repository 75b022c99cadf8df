package wire

import "testing"

func TestAppsVersionsCompareByTheirNumbers(t *testing.T) {
	ranks := [][]string{{"", "0", "beta"}, {"0.9"}, {"2", "2.0", "v2.0.0", "2.0-beta", "2 (417)"}, {"2.9"}, {"2.10"}, {"2.10.1"}, {"10"}}
	for i, versions := range ranks {
		for j, others := range ranks {
			for _, version := range versions {
				if got := AppIsOlder(version, others[0]); got != (i < j) {
					t.Errorf("%q is older than %q: %v", version, others[0], got)
				}
			}
		}
	}
	for version, valid := range map[string]bool{"": true, "2": true, "2.10.1": true, "2.": false, "two": false, "2.0-beta": false} {
		if err := CheckMinAppVersion(version); (err == nil) != valid {
			t.Errorf("%q gives %v", version, err)
		}
	}
}
