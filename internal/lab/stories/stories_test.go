package stories

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of TestRandomStories")
	seedCount = flag.Uint64("seeds", 60, "how many seeds it plays")
	only      = flag.String("only", "", "the seeds that it plays instead, with commas between them")
	with      = flag.String("with", strings.Join(Ingredients, ","), "the ingredients that its stories may have")
	without   = flag.String("without", "", "those that they may not")
	shrinks   = flag.Int("shrink", 1, "how many failures of each kind it shrinks and shows")
	script    = flag.String("script", "testdata/*.story", "the files that TestScripts plays")
)

func TestRandomStories(t *testing.T) {
	allowed := slices.DeleteFunc(strings.Split(*with, ","), func(name string) bool { return slices.Contains(strings.Split(*without, ","), name) })
	counts, failures := map[string]int{}, map[string]int{}
	for seeds := range slices.Chunk(chosenSeeds(t), seedsPerPlan) {
		var stories []Story
		for _, seed := range seeds {
			stories = append(stories, Generate(seed, allowed))
		}
		for i, result := range Play(t, stories) {
			for what, n := range result.Counts {
				counts[what] += n
			}
			if result.Failure == nil {
				counts["stories passed"]++
				continue
			}
			t.Errorf("seed %d: %v", seeds[i], result.Failure)
			if failures[result.Failure.Kind]++; failures[result.Failure.Kind] <= *shrinks {
				fmt.Printf("# seed %d\n%s\n", seeds[i], Shrink(t, result).Transcript)
			} else if *seedCount == 1 {
				fmt.Print(result.Transcript)
			}
		}
	}
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%7d %s", counts[what], what)
	}
	t.Logf("of %d stories, %d passed; failures: %v", *seedCount, counts["stories passed"], failures)
}

func chosenSeeds(t *testing.T) (seeds []uint64) {
	if err := json.Unmarshal([]byte("["+*only+"]"), &seeds); err != nil {
		t.Fatal(err)
	}
	for i := uint64(0); *only == "" && i < *seedCount; i++ {
		seeds = append(seeds, *firstSeed+i)
	}
	return seeds
}

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob(*script)
	if err != nil || len(paths) == 0 {
		t.Fatalf("there is no script %s: %v", *script, err)
	}
	var stories []Story
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		story, err := Parse(string(text))
		if err != nil || !story.restorable() {
			t.Fatalf("%s cannot be played: %v", path, err)
		}
		stories = append(stories, story)
	}
	for i, result := range Play(t, stories) {
		if result.Failure != nil || result.Counts[skipped] > 0 {
			t.Errorf("%s:\n%s", paths[i], result.Transcript)
		} else {
			t.Logf("%s:\n%s", paths[i], result.Transcript)
		}
	}
}
