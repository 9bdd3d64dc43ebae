package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(text), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func assertEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}

func TestBundledScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range paths {
		if _, err := Load(path, Overrides{}); err != nil {
			t.Error(err)
		}
	}
}

func TestDefaultScenarioIsPeak(t *testing.T) {
	peak, err := Load("../../../scenarios/peak.yaml", Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	peak.Name = "example"
	for _, text := range []string{"", "# comment\n", "---\n", "tabs:\nevents:\n"} {
		assertEqual(t, mustParse(t, text), peak)
	}
}

func TestDefaultsApplyInsideListItems(t *testing.T) {
	parsed := mustParse(t, `
tabs: {classes: [{mobile: true}]}
feeds: {groups: [{payload_bytes: {median: 100}, ranks: {min: 1}}]}
events:
  - {type: network, loss: 0}
  - {type: partition, at: 0s}
`)
	assertEqual(t, parsed.Tabs.Classes, []Class{{Name: "default", Fraction: 1, UploadKbps: 1000, NAT: NATCone, IsMobile: true}})
	assertEqual(t, parsed.Feeds.Groups, []Group{{
		Name: "blocks", Count: 500, BatchLimit: 1, Cadence: CadencePeriodic, Timing: TimingDeclared, Jitter: 50 * time.Millisecond,
		Content: ContentRandom, ChangedFraction: 0.2,
		Interval:     Range[time.Duration]{Min: 2 * time.Second, Max: 12 * time.Second},
		PayloadBytes: LogNormal[float64]{Median: 100, P99: 4000, Max: 65536},
		Ranks:        &Range[int]{Min: 1, Max: 600},
	}})
	assertEqual(t, parsed.Events, []Event{
		{Line: 5, At: time.Minute, Type: EventNetwork, Latency: 200 * time.Millisecond, Fraction: 0.2, For: time.Minute},
		{Line: 6, Type: EventPartition, Fractions: []float64{0.7, 0.3}, For: 45 * time.Second},
	})
}

func TestOverridesReplaceOnlyTheirKeys(t *testing.T) {
	tabCount, duration, seed := 7, 3*time.Second, uint64(0)
	actual, err := Parse([]byte("seed: 5\ntabs: {count: 9, crash_fraction: 1}"), Overrides{TabCount: &tabCount, Duration: &duration, Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	assertEqual(t, actual, mustParse(t, "seed: 0\nduration: 3s\ntabs: {count: 7, crash_fraction: 1}"))

	tabCount = 0
	if _, err := Load("", Overrides{TabCount: &tabCount}); err == nil || !strings.Contains(err.Error(), "--tabs") {
		t.Errorf("got error %v, expected one that names --tabs", err)
	}
}

func TestSpellingsGiveTheSameScenario(t *testing.T) {
	const clean = "warmup: 5s\ntabs:\n  count: 1000\n  classes: [{nat: open, hidden: true}]\n"
	utf16 := "\xff\xfe" + strings.Join(strings.Split(clean, ""), "\x00") + "\x00"
	for name, text := range map[string]string{
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n"),
		"byte order mark": "\ufeff" + clean,
		"UTF-16":          utf16,
		"upper case":      strings.ToUpper(clean),
		"quoted number":   strings.Replace(clean, "1000", `"1_000"`, 1),
		"leading zero":    strings.Replace(clean, "1000", "01000", 1),
		"document marks":  "---\n" + clean + "---\n",
	} {
		t.Run(name, func(t *testing.T) { assertEqual(t, mustParse(t, text), mustParse(t, clean)) })
	}
}

func TestAliasesAreResolved(t *testing.T) {
	parsed := mustParse(t, "feeds: {groups: [{name: a, interval: &shared {min: 3s}}, {name: b, interval: *shared}]}")
	assertEqual(t, parsed.Feeds.Groups[1].Interval.Min, 3*time.Second)
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	for text, expected := range map[string]string{
		"seed: 1\ntab: {}":                                           `line 2: scenario: unknown key "tab"`,
		"tabs:\n  count: 5\n  cuont: 6":                              `line 3: tabs: unknown key "cuont"`,
		"seed: 1\nSeed: 2":                                           `line 2: scenario: key "seed" is already set on line 1`,
		"\nnetwork:\n  loss: 1.5":                                    `line 3: network.loss: got "1.5", expected a number from 0 to 1`,
		"network: {loss: nan}":                                       "line 1: network.loss:",
		"network: {loss: 0,02}":                                      `line 1: network: unknown key "02"`,
		"network: {latency: 80}":                                     "line 1: network.latency: got \"80\", expected a duration with a unit",
		"tabs: {resubscribe_interval: 1ns}":                          `tabs.resubscribe_interval: got "1ns", expected a duration with a unit (ms, s, m or h) from 100ms`,
		"tabs: {count: 150.000}":                                     "line 1: tabs.count:",
		"tabs: {count: }":                                            "line 1: tabs.count: got no value",
		"tabs: [1]":                                                  "line 1: tabs: got a list, expected a mapping",
		"tabs: &self {session: *self}":                               `line 1: tabs.session: unknown key "session"`,
		"tabs:\n  feeds_per_tab: {median: 99}":                       "line 2: tabs.feeds_per_tab.p99: got 60, expected at least median 99",
		"tabs:\n  classes: [{fraction: 0.5}]":                        "line 2: tabs.classes: fractions sum to 0.5",
		"tabs: {classes: []}":                                        "line 1: tabs.classes: got 0 items",
		"feeds:\n  groups:\n  - {}\n  - {}":                          `line 4: feeds.groups[1].name: "blocks" is the name of an earlier item`,
		"feeds: {groups: [{name: a.b}]}":                             "line 1: feeds.groups[0].name:",
		"feeds: {groups: [{cadence: irregular}]}":                    "line 1: feeds.groups[0].timing: declared requires cadence periodic",
		"feeds: {groups: [{jitter: 2s}]}":                            "line 1: feeds.groups[0].jitter:",
		"feeds: {groups: [{jitter: 1500us}]}":                        "expected whole milliseconds",
		"feeds: {groups: [{interval: {min: 13s}}]}":                  "line 1: feeds.groups[0].interval.max:",
		"feeds: {groups: [{ranks: {max: 100}}]}":                     "line 1: feeds.groups[0].ranks: ranks 30 to 100 have no room",
		"feeds: {groups: [{publish_delay: {min: 10ms, max: 60ms}}]}": "line 1: feeds.groups[0].publish_delay.max: got 60ms, expected at most jitter 50ms",
		"feeds: {groups: [{cadence: irregular, timing: none, publish_delay: {}}]}":    "publish_delay: requires cadence periodic",
		"feeds: {groups: [{cadence: irregular, timing: none, missed_fraction: 0.1}]}": "missed_fraction: requires cadence periodic",
		"feeds: {groups: [{changed_fraction: 0.1}]}":                                  "changed_fraction: requires content order_book",
		"feeds: {groups: [{batch_limit: 100, timing: long_poll}]}":                    "line 1: feeds.groups[0].batch_limit: got 100, expected 1 with timing long_poll",
		"tabs: {classes: [{provider_status: 200}]}":                                   "line 1: tabs.classes[0].provider_status:",
		"events:\n- {at: 1s}":                                       "line 2: events[0].type: is missing",
		"events:\n- {type: explode}":                                `line 2: events[0].type: got "explode"`,
		"events:\n- {type: pause, over: 1s}":                        `line 2: events[0]: unknown key "over"`,
		"events:\n- {type: leave, fraction: 2}":                     "line 2: events[0].fraction:",
		"events:\n- {type: join, fraction: 99}":                     "line 2: events[0].fraction: makes 15000000 tabs",
		"events: [{type: partition, fractions: [1]}]":               "line 1: events[0].fractions: got 1 items",
		"feeds: {groups: [{}]}\nevents:\n- {type: flash_subscribe}": "line 3: events[0].feed_rank: got 1900, expected at most the feed count 500",
		"seed: 1\n---\nseed: 2":                                     "line 3: scenario: got a second YAML document",
		"tabs:\n\tcount: 1":                                         "line 2 has a tab",
		"# note\nname:\u00a0a\nseed: 1":                             "line 2 has a no-break space",
		"```yaml\nseed: 1\n```":                                     "line 1 has a Markdown code fence",
	} {
		if _, err := Parse([]byte(text), Overrides{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestOversizedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large.yaml")
	if err := os.WriteFile(path, []byte(strings.Repeat("#\n", maxFileBytes)), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path, Overrides{}); err == nil || !strings.Contains(err.Error(), "large.yaml: scenario has over") {
		t.Errorf("got error %v, expected the size limit", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("tabs: {count: 5, session: {max: null}}\nevents: [{type: partition, fractions: [0.5, 0.5]}]")
	f.Add("feeds: {groups: [&a {count: 5, ranks: {min: 1}}, *a]}")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse([]byte(text), Overrides{}); err == nil && (parsed.Tabs.Count < 1 || parsed.Feeds.CountFeeds() < 1) {
			t.Errorf("accepted a scenario without tabs or feeds: %+v", parsed)
		}
	})
}
