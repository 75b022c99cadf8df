package fulltext

import (
	"slices"
	"strings"
)

// Query matches the records that have all of its phrases.
type Query []Phrase

// Phrase is words that follow each other in one text.
type Phrase []Word

// Word matches itself, and if it is a Prefix also the words that start with it.
type Word struct {
	Text   string
	Prefix bool
}

// A tablet's keyboard curls quotes by itself.
var straightQuotes = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`)

// Parse reads what a user has typed; no text is malformed. What stands in double quotes is a phrase. So are words that no space
// separates, such as TX-204, and the last of those may be unfinished.
func Parse(typed string) (query Query) {
	parts := strings.Split(straightQuotes.Replace(typed), `"`)
	for i, part := range parts {
		quoted, pieces := i%2 == 1, strings.Fields(part)
		if quoted {
			pieces = []string{part}
		}
		for _, piece := range pieces {
			var phrase Phrase
			for _, word := range Words(piece) {
				phrase = append(phrase, Word{Text: word})
			}
			if len(phrase) > 0 {
				phrase[len(phrase)-1].Prefix = !quoted || i == len(parts)-1
				query = append(query, phrase)
			}
		}
	}
	return query
}

// Matches takes a record's Texts.
func (q Query) Matches(texts [][]string) bool {
	return !slices.ContainsFunc(q, func(p Phrase) bool { return !slices.ContainsFunc(texts, p.in) })
}

func (p Phrase) in(text []string) bool {
	for ; len(text) >= len(p); text = text[1:] {
		if slices.EqualFunc(p, text[:len(p)], Word.matches) {
			return true
		}
	}
	return false
}

func (w Word) matches(word string) bool {
	return word == w.Text || w.Prefix && strings.HasPrefix(word, w.Text)
}
