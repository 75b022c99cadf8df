package stories

import "slices"

// Denied names the allowances that the model does without. Each accepts more than the manual says; journal/stories.md lists them.
var Denied []string

func allows(name string) bool {
	return !slices.Contains(Denied, name) && !slices.Contains(Denied, "all")
}
