package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
)

// readExampleConfig returns the configuration in docs/cli.md.
func readExampleConfig(t *testing.T) string {
	page, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("API_KEY", `a"b\c`)
	return regexp.MustCompile("(?s)```json(.*?)```").FindStringSubmatch(string(page))[1]
}

func TestConfigIsTheSameHoweverItIsSaved(t *testing.T) {
	text := readExampleConfig(t)
	expected, err := parsePeerConfig(strings.NewReader(text), "base")
	if err != nil {
		t.Fatal(err)
	}
	request := expected.feeds[0].BuildRequest(driver.FetchRequest{})
	if request.URL != "https://api.example/balance/0xabc" || request.Headers[0].Value != `Bearer a"b\c` || expected.options.StateDirectory != filepath.Join("base", "state") {
		t.Errorf("got %+v and %+v", request, expected.options)
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for name, variant := range map[string]string{
		"CRLF": strings.ReplaceAll(text, "\n", "\r\n"), "BOM": "\ufeff" + text, "UTF-16": utf16, "letter case": strings.ReplaceAll(text, "public", "Public"),
	} {
		got, err := parsePeerConfig(strings.NewReader(variant), "base")
		if err != nil || !reflect.DeepEqual(got.options, expected.options) || !reflect.DeepEqual(got.feeds[0].Descriptor, expected.feeds[0].Descriptor) {
			t.Errorf("%s: got %+v, error %v", name, got, err)
		}
	}
}

func TestConfigThatNoPeerCanRunIsRefused(t *testing.T) {
	buildEntry := func(scope, token string, index int) string {
		return fmt.Sprintf(`{"source":{"key":"k","scope":%q,"trust":"trustPeers","url":"https://api.test/{id}","headers":{"Authorization":%q}},"parameters":{"id":%d}}`, scope, token, index)
	}
	var entries []string
	for index := range feed.MaxFeedCount {
		entries = append(entries, buildEntry("private", "a", index))
	}
	for last, expected := range map[string]string{
		buildEntry("private", "a", 0): "<nil>", buildEntry("private", "a", -1): "8193 feeds, expected at most 8192",
		buildEntry("public", "a", 0): "appears twice", buildEntry("private", "b", 0): "appears twice",
	} {
		text := `{"namespace":"n","trackers":["ws://tracker.test"],"feeds":[` + strings.Join(entries, ",") + "," + last + `]}`
		if _, err := parsePeerConfig(strings.NewReader(text), ""); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error is %v, expected %q", last, err, expected)
		}
	}
}

func TestConfigErrorsNameTheirCause(t *testing.T) {
	text := readExampleConfig(t)
	for _, test := range [][3]string{
		{`"trackers"`, `"tracker"`, `unknown field "tracker"`},
		{`"trackers"`, `“trackers”`, "line 4"},
		{`"state",`, `7,`, "stateDirectory has the wrong type number"},
		{`"shop-production"`, `" shop"`, "no space around it"},
		{`"shop-production"`, `"cafe\u0301"`, "composed form"},
		{`"shop-production"`, `"shop\u0000"`, "no control characters"},
		{`wss://`, `https://`, "expected ws://"},
		{`API_KEY`, `FETCHMESH_UNSET`, "FETCHMESH_UNSET is not set"},
		{`"scope": "public",`, ``, `sources[0]: source "balances/v1": scope is missing`},
		{`"source": "balances/v1"`, `"source": "other"`, `feeds[0]: source is "other"`},
		{`"address": "0xabc"`, ``, `parameter "address" is missing`},
		{`{ "source": "balances/v1", "parameters": { "address": "0xabc" } }`, ``, "needs an entry in feeds"},
		{`"feeds"`, strings.Repeat(" ", maxConfigBytes) + `"feeds"`, "more than 4194304 bytes"},
	} {
		if _, err := parsePeerConfig(strings.NewReader(strings.Replace(text, test[0], test[1], 1)), "."); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%.40s: got error %v, expected %q", test[1], err, test[2])
		}
	}
}
