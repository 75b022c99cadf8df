package stories

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/grouplog/grouplog/client"
)

var searchedFields = []string{"a", "b", "n"}

// search requires Search to agree with Select, for the values that the tablet shows now and that it showed last time.
func (t *tablet) search(reader *client.Client, shown []client.Record) error {
	having := map[string][]client.Ref{}
	for _, record := range shown {
		for _, field := range searchedFields {
			value, _ := record.Fields[field].(json.RawMessage)
			for word := range strings.FieldsFuncSeq(strings.ToLower(string(value)), func(r rune) bool { return !unicode.In(r, unicode.L, unicode.N) }) {
				if len(word) < 100 && !slices.Contains(having[word], record.Ref) { // not the padding of a large text
					having[word] = append(having[word], record.Ref)
				}
			}
		}
	}
	words := slices.Collect(maps.Keys(having))
	for _, word := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(words, t.words)))) {
		found, err := reader.Search(context.Background(), client.Search{Text: `"` + word + `"`})
		if err != nil {
			return err
		}
		stranger := func(f client.Found) bool { return !slices.Contains(having[word], f.Ref) }
		if len(found) != len(having[word]) || slices.ContainsFunc(found, stranger) {
			return failf("search", "Search finds %d records with %s, and Select has it in %v", len(found), word, having[word])
		}
	}
	t.words = words
	return nil
}
