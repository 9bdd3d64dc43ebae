package share

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const testStart = wire.Time(time.Hour)

var grantedState = State{Label: Label{Component: 7, Attempt: 1}, Grant: 9}

type testRouter struct {
	Account
	side      int
	neighbors []*testRouter
	// lost holds the neighbors on other sides, with the loss that counted each.
	lost map[*testRouter]*Loss
}

// testGraph is a random graph of routers that all start with the whole share.
type testGraph struct {
	random  *rand.Rand
	routers []*testRouter
	now     wire.Time
}

func newTestGraph(seed uint64, routerCount, degree int) *testGraph {
	g := &testGraph{random: rand.New(rand.NewPCG(seed, 0)), now: testStart}
	for range routerCount {
		r := &testRouter{lost: map[*testRouter]*Loss{}}
		r.Inherit(g.now, grantedState, Limit{})
		for _, other := range g.routers {
			if g.random.IntN(routerCount-1) < degree {
				r.neighbors, other.neighbors = append(r.neighbors, other), append(other.neighbors, r)
			}
		}
		g.routers = append(g.routers, r)
	}
	return g
}

// split divides every side by fractions. Routers sample their links at random times while the others average.
func (g *testGraph) split(fractions []float64) {
	for index, position := range g.random.Perm(len(g.routers)) {
		part, rest := 0, (float64(index)+0.5)/float64(len(g.routers))
		for ; rest > fractions[part]; part++ {
			rest -= fractions[part]
		}
		g.routers[position].side = g.routers[position].side*len(fractions) + part
	}
	for _, position := range g.random.Perm(len(g.routers)) {
		r := g.routers[position]
		loss := &Loss{RouterCount: float64(len(g.routers))}
		for _, other := range r.neighbors {
			if r.lost[other] == nil {
				if loss.LinkCount++; other.side != r.side {
					loss.LostCount++
					r.lost[other] = loss
				}
			}
		}
		if loss.IsSignificant() {
			r.RecordLoss(g.now, loss)
		}
		g.exchange(r)
	}
	g.gossip()
}

func (g *testGraph) exchange(r *testRouter) {
	reachable := slices.DeleteFunc(slices.Clone(r.neighbors), func(other *testRouter) bool { return other.side != r.side })
	if len(reachable) > 0 {
		other := reachable[g.random.IntN(len(reachable))]
		other.Merge(g.now, r.GetState(), 1)
		transfer := other.Average(r.GetState())
		r.Merge(g.now, other.GetState(), 1)
		r.AddTransfer(other.GetState(), transfer)
	}
}

func (g *testGraph) gossip() {
	for range 20 {
		for _, r := range g.routers {
			g.exchange(r)
		}
	}
}

// listShares returns the highest share of each side.
func (g *testGraph) listShares() map[int]float64 {
	shares := map[int]float64{}
	for _, r := range g.routers {
		shares[r.side] = max(shares[r.side], r.GetState().GetShare())
	}
	return shares
}

func drawFractions(random *rand.Rand, sideLimit int) []float64 {
	fractions, sum := make([]float64, 2+random.IntN(sideLimit-1)), 0.0
	for index := range fractions {
		fractions[index] = random.ExpFloat64()
		sum += fractions[index]
	}
	for index := range fractions {
		fractions[index] /= sum
	}
	return fractions
}

func TestSharesOfNestedSplitsAddUpToAtMostOne(t *testing.T) {
	for _, test := range []struct {
		routerCount, degree int
		maxSum              float64
	}{{8, 7, 1.001}, {30, 18, 1.15}, {200, 25, 1.15}, {1000, 30, 1.1}} {
		var sums []float64
		for seed := range uint64(min(200, 30_000/test.routerCount)) {
			g := newTestGraph(seed, test.routerCount, test.degree)
			for depth, sideLimit := range []int{[]int{2, 4, 20}[seed%3], 3, 2} {
				g.split(drawFractions(g.random, sideLimit))
				sum, requestCount := 0.0, 0
				for _, value := range g.listShares() {
					sum, requestCount = sum+value, requestCount+int(value/Min)
				}
				if sums = append(sums, sum); sum > test.maxSum || requestCount > 8 {
					t.Errorf("%d routers, seed %d, depth %d: the shares add up to %.3f and allow %d requests per version, expected at most %v and 8",
						test.routerCount, seed, depth, sum, requestCount, test.maxSum)
				}
			}
		}
		slices.Sort(sums)
		t.Logf("%d routers: sums have median %.3f, p95 %.3f, maximum %.3f", test.routerCount, sums[len(sums)/2], sums[len(sums)*95/100], sums[len(sums)-1])
	}
}

func TestEachSideGetsAboutItsFraction(t *testing.T) {
	for seed := range uint64(10) {
		g := newTestGraph(seed, 1000, 30)
		g.split([]float64{0.7, 0.3})
		if shares := g.listShares(); math.Abs(shares[0]-0.7) > 0.015 || math.Abs(shares[1]-0.3) > 0.025 {
			t.Errorf("seed %d: got shares %v, expected about 0.7 and 0.3", seed, shares)
		}
	}
}

func TestLinksThatAnswerAgainRestoreTheShare(t *testing.T) {
	g := newTestGraph(1, 300, 25)
	g.split(drawFractions(g.random, 20))
	g.split([]float64{0.5, 0.5})
	for _, r := range g.routers {
		r.side = 0
		for _, other := range r.neighbors {
			if loss := r.lost[other]; loss != nil {
				r.RestoreLink(loss)
			}
		}
		g.exchange(r)
	}
	g.gossip()
	for _, r := range g.routers {
		if deficit := r.GetState().Deficit; math.Abs(deficit) > Tolerance {
			t.Fatalf("a deficit of %.3f remains, expected 0", deficit)
		}
	}
}

func newAccount(state State) *Account {
	a := &Account{}
	a.Inherit(testStart, state, Limit{})
	return a
}

func TestLossOfAPartTooSmallToPayIsChurn(t *testing.T) {
	for _, test := range []struct {
		linkCount, lostCount int
		isSignificant        bool
	}{{30, 2, false}, {30, 3, true}, {12, 1, false}, {7, 1, true}, {1, 1, true}, {0, 0, false}} {
		if loss := (Loss{LinkCount: test.linkCount, LostCount: test.lostCount}); loss.IsSignificant() != test.isSignificant {
			t.Errorf("%+v is significant: %t, expected %t", loss, loss.IsSignificant(), test.isSignificant)
		}
	}
}

func TestLinkThatAnswersAfterAClaimRestoresNothing(t *testing.T) {
	a, loss := newAccount(grantedState), &Loss{LinkCount: 3, LostCount: 2}
	a.RecordLoss(testStart, loss)
	a.Merge(testStart+time.Minute, State{Label: grantedState.Label, Grant: 11}, 1)
	if a.RestoreLink(loss); a.GetState().Deficit != 0 {
		t.Errorf("the deficit is %v, expected 0", a.GetState().Deficit)
	}
}

func TestRouterDoesNotChangeBackToTheGrantThatItHasJustReplaced(t *testing.T) {
	previous := State{Label: grantedState.Label, Grant: 9, Deficit: 1}
	a := newAccount(previous)
	a.Merge(testStart, State{Label: previous.Label, Grant: 11, Deficit: 0.5}, 1)
	previous.Deficit = 0.1
	if a.Merge(testStart+time.Second, previous, 1); a.GetState().Grant != 11 {
		t.Errorf("the grant is %d, expected 11", a.GetState().Grant)
	}
}

func TestGrantFromBeforeALossDoesNotUndoIt(t *testing.T) {
	a := newAccount(grantedState)
	a.RecordLoss(testStart, &Loss{LinkCount: 3, LostCount: 2})
	a.Merge(testStart+time.Second, State{Label: grantedState.Label, Grant: 11}, 1)
	if value := a.GetState().GetShare(); math.Abs(value-0.5) > 1e-9 {
		t.Errorf("the share is %v, expected 0.5", value)
	}
}

func TestComponentKeepsItsLowerShareUntilTheOverlaysHaveMerged(t *testing.T) {
	a := newAccount(State{Label: Label{Component: 3, Attempt: 5}})
	a.Merge(testStart, grantedState, 1024)
	if during, after := a.GetLevel(testStart+24*time.Second), a.GetLevel(testStart+25*time.Second); during != 0 || after != 1 {
		t.Errorf("the level is %v during the merge and %v after it, expected 0 and 1", during, after)
	}
	if a.GetState().Label != grantedState.Label {
		t.Errorf("the label is %+v, expected that of the whole mesh", a.GetState().Label)
	}
}

func TestForgedValuesNeitherExceedOneNorHideALaterLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	a := newAccount(grantedState)
	for range 10_000 {
		bytes := make([]byte, 40)
		for index := range bytes {
			bytes[index] = byte(random.Uint32())
		}
		r := &wire.Reader{Bytes: bytes}
		forged := DecodeState(r, testStart)
		a.Merge(testStart, forged, 1)
		a.Average(forged)
		a.AddTransfer(a.GetState(), DecodeTransfer(r))
		for _, value := range []float64{a.GetLevel(testStart), DecodeShare(r), DecodeAdvertisement(r).Share} {
			if !(value >= 0 && value <= 1) {
				t.Fatalf("got a share of %v, expected 0 to 1", value)
			}
		}
	}
	a.AddTransfer(a.GetState(), Transfer{-2 * maxDeficit, -2 * maxDeficit, -2 * maxDeficit})
	for range 30 {
		a.Decay(true)
	}
	if a.RecordLoss(testStart, &Loss{LinkCount: 3, LostCount: 2}); a.GetState().GetShare() > 0.52 {
		t.Errorf("the share is %v after a loss of half, expected 0.5", a.GetState().GetShare())
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	state := State{Label{1 << 31, 300, true, true}, 5, 0.25, 0.125, testStart - time.Second, Churn{0.5, 1.0 / 32}, 0, 0, 0, 0}
	for _, advertised := range []Advertisement{{9, 1, 1}, {9, Min, 1024}, {9, 0, 2}} {
		w := wire.Writer{}
		state.Encode(&w, testStart)
		advertised.Encode(&w)
		r := &wire.Reader{Bytes: w.Bytes}
		gotState, got := DecodeState(r, testStart), DecodeAdvertisement(r)
		if gotState != state || got.Component != 9 || got.Size != advertised.Size || math.Abs(got.Share-advertised.Share) > 1e-9 {
			t.Errorf("got %+v and %+v, expected %+v and %+v", gotState, got, state, advertised)
		}
	}
}
