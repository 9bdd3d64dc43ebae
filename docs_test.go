package fetchmesh

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// readCodeBlock returns the first code block of a page that contains marker.
func readCodeBlock(t *testing.T, page, marker string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("docs", page))
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)```\\w+\\r?\\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		if strings.Contains(match[1], marker) {
			return match[1]
		}
	}
	t.Fatalf("%s has no code block with %q", page, marker)
	return ""
}

func TestModuleOutsideTheCheckoutSharesFetches(t *testing.T) {
	t.Parallel()
	checkout, _ := os.Getwd()
	directory := t.TempDir()
	// The checkout's requirements stand in for `go mod tidy`, which needs a module proxy.
	requirements, _ := os.ReadFile("go.mod")
	sums, _ := os.ReadFile("go.sum")
	const module = "github.com/fetchmesh/fetchmesh"
	for name, text := range map[string]string{
		"main.go": readCodeBlock(t, "go.md", "func main()"),
		"go.mod":  strings.Replace(string(requirements), module, "example.com/watch", 1) + fmt.Sprintf("require %s v0.0.0\nreplace %[1]s => %q\n", module, checkout),
		"go.sum":  string(sums),
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", "watch.exe", ".")
	build.Dir, build.Env = directory, append(os.Environ(), "GOWORK=off", "GOPROXY=off")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	provider, tracker := meshtest.StartProvider(t), meshtest.StartTracker(t)
	var versions [4]atomic.Uint64
	var sharedCount atomic.Int64
	for index := range versions {
		process := exec.Command(filepath.Join(directory, "watch.exe"), tracker, provider.URL, t.TempDir())
		process.Stderr = os.Stderr
		output, _ := process.StdoutPipe()
		if err := process.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
		go func() {
			for lines := bufio.NewScanner(output); lines.Scan(); {
				var origin string
				var version uint64
				if _, err := fmt.Sscanf(lines.Text(), "live %s %d map[", &origin, &version); err == nil {
					if versions[index].Swap(version) != version && origin == "peer" {
						sharedCount.Add(1)
					}
				}
			}
		}()
	}
	waitForVersion := func(minimum uint64) {
		for index := range versions {
			meshtest.WaitUntil(t, fmt.Sprintf("process %d prints version %d live", index, minimum), func() bool { return versions[index].Load() >= minimum })
		}
	}
	waitForVersion(1)
	before := provider.GetStats().Feeds[0]
	waitForVersion(before.Version + 6)
	after := provider.GetStats().Feeds[0]
	requestCount, updateCount := after.RequestCount-before.RequestCount, after.Version-before.Version
	if sharedCount.Load() == 0 || requestCount > updateCount*uint64(len(versions))/2 {
		t.Errorf("got %d requests for %d updates and %d values from peers, expected at most half of the requests of separate processes", requestCount, updateCount, sharedCount.Load())
	}
}

func TestHermesExample(t *testing.T) {
	t.Parallel()
	routes := http.NewServeMux()
	new(mockoracle.Server).AddRoutes(routes)
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer YOUR_KEY" {
			http.NotFound(writer, request)
			return
		}
		routes.ServeHTTP(writer, request)
	}))
	document := strings.Replace(readCodeBlock(t, "sources.md", "hermes.example"), "https://hermes.example", url, 1)
	feed := parseFeed(t, document, FeedOptions[Price]{Parameters: map[string]string{"id": fmt.Sprintf("%064x", oracleFeedNumber)}})
	mesh := startMesh(t, Options{Signers: map[string][]SignerSet{"pyth-hermes": listMockSigners(SchemePythHermes, 0)}})
	checkMockPrice(t, waitForStatus(t, subscribeFeed(t, mesh, feed), StatusLive).Value)
}

func TestCoinGeckoShapedExample(t *testing.T) {
	t.Parallel()
	updatedAt := time.Now().Unix()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if coin := request.URL.Query().Get("ids"); coin == "unknown" || request.Header.Get("x-cg-pro-api-key") != "YOUR_KEY" {
			fmt.Fprint(writer, `{"status":{"error_code":10010,"error_message":"invalid request"}}`)
		} else {
			fmt.Fprintf(writer, `{%q:{"usd":67187.3358936566,"last_updated_at":%d}}`, coin, updatedAt)
		}
	}))
	document := strings.Replace(readCodeBlock(t, "sources.md", "coingecko.example"), "https://coingecko.example", url, 1)
	mesh, feed := startMesh(t, Options{}), parseFeed(t, document, FeedOptions[any]{Parameters: map[string]string{"coin": "bitcoin"}})
	state := waitForStatus(t, subscribeFeed(t, mesh, feed), StatusLive)
	direct, err := FetchDirect(t.Context(), mesh, feed)
	if expected := `{"usd":67187.3358936566}`; err != nil || string(state.Content) != expected || string(direct.Content) != expected || state.Version != uint64(updatedAt*1000) {
		t.Errorf("got %s and %s, error %v", state.Content, direct.Content, err)
	}
	unknown := parseFeed(t, document, FeedOptions[any]{Parameters: map[string]string{"coin": "unknown"}})
	if _, err := FetchDirect(t.Context(), mesh, unknown); err == nil || !strings.Contains(err.Error(), "invalid request") {
		t.Errorf("got error %v", err)
	}
}
