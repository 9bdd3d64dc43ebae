package streaming

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const startTime = time.Hour

// startTerms returns the views of five members, of which the first holds the connection, and its heartbeat, which the others have received.
func startTerms() (terms []*Term, heartbeat Heartbeat) {
	for peer := range wire.PeerID(5) {
		terms = append(terms, &Term{Group: 7, Self: peer + 1})
	}
	terms[0].Open(42, startTime)
	terms[0].Hold(startTime)
	terms[0].SetSuccessors([]wire.PeerID{2, 3, 4, 5}, 0, []uint16{9})
	heartbeat = terms[0].BuildHeartbeat(time.Second, startTime)
	for _, term := range terms[1:] {
		term.Receive(1, heartbeat, startTime, startTime)
	}
	return terms, heartbeat
}

func TestMembersAgreeOnRanks(t *testing.T) {
	terms, _ := startTerms()
	var ranks []int
	for _, term := range terms[1:] {
		rank, isListed := term.GetRank(nil)
		if ranks = append(ranks, rank); !isListed || term.GetExpiry() != startTime+time.Second || (rank == 0) != (term.Self == terms[0].ListSuccessors()[0]) {
			t.Errorf("peer %d has rank %d, listed %t, and expiry %v", term.Self, rank, isListed, term.GetExpiry())
		}
		if overdue := term.ListOverdue(term.Self); len(overdue) != rank+1 || overdue[0] != 1 {
			t.Errorf("rank %d finds %v overdue, expected the holder and the lower ranks", rank, overdue)
		}
	}
	if slices.Sort(ranks); !slices.Equal(ranks, []int{0, 1, 2, 3}) {
		t.Errorf("ranks are %v", ranks)
	}
}

func TestLinkedMembersRankFirstAndHaveTheDelegatedPermits(t *testing.T) {
	terms, _ := startTerms()
	ranked := terms[0].ListSuccessors()
	slices.Reverse(ranked)
	terms[0].SetSuccessors(ranked, 2, []uint16{9})
	now := startTime + time.Millisecond
	for index, peer := range ranked {
		term := terms[peer-1]
		term.Receive(1, terms[0].BuildHeartbeat(time.Second, now), now, now)
		term.Receive(1, Heartbeat{State: StateHolding, Number: 1, IsShort: true}, now+time.Second, now+time.Second)
		if rank, _ := term.GetRank(nil); (rank < 2) != (index < 2) || (len(term.ListDelegated(now+time.Second)) == 1) != (index < DelegateCount) {
			t.Errorf("member %d has rank %d and the delegated tags %v", index, rank, term.ListDelegated(now+time.Second))
		}
		if tags := term.ListDelegated(now + delegationLifetime); tags != nil {
			t.Errorf("member %d still has the delegated tags %v", index, tags)
		}
	}
}

func TestHandOverClosesOnlyAfterSuccessorDelivers(t *testing.T) {
	terms, _ := startTerms()
	holder, successor, now := terms[0], terms[terms[0].ListSuccessors()[0]-1], startTime+100*time.Millisecond
	holder.HandOver(now)
	for _, at := range []wire.Time{now, now + time.Second} {
		if successor.Receive(1, holder.BuildHeartbeat(time.Second, at), at, at); successor.GetExpiry() != now {
			t.Fatalf("the successor acts at %v, expected the time of the first request", successor.GetExpiry())
		}
	}
	successor.Open(43, now)
	if holder.Receive(successor.Self, successor.BuildHeartbeat(time.Second, now), now, now) || !holder.IsSuccessorOpening(now) {
		t.Error("the holder closes before its successor delivers")
	}
	if successor.Receive(1, holder.BuildHeartbeat(time.Second, now), now+time.Second, now+time.Second) {
		t.Error("the successor closes on the holder's heartbeat")
	}
	if successor.Hold(now); !holder.Receive(successor.Self, successor.BuildHeartbeat(time.Second, now), now, now) {
		t.Error("the holder keeps its connection")
	}
}

func TestOneOfTwoConnectionsRemains(t *testing.T) {
	for _, states := range [][2]State{{StateOpening, StateOpening}, {StateOpening, StateHolding}, {StateHolding, StateHolding}} {
		for _, numbers := range [][2]uint32{{1, 1}, {1, 2}, {2, 1}, {1<<32 - 2, 1<<32 - 1}} {
			var terms [2]Term
			for index := range terms {
				terms[index] = Term{Group: 7, Self: wire.PeerID(index + 1), holder: report{Heartbeat: Heartbeat{Number: numbers[index]}}}
				if terms[index].Open(uint64(index), startTime); states[index] == StateHolding {
					terms[index].Hold(startTime)
				}
			}
			first, second := terms[0].BuildHeartbeat(time.Second, startTime), terms[1].BuildHeartbeat(time.Second, startTime)
			if terms[0].Receive(2, second, startTime, startTime) == terms[1].Receive(1, first, startTime, startTime) {
				t.Errorf("states %v, numbers %v: both or neither must close", states, numbers)
			}
		}
	}
}

func TestOvertakenHeartbeatIsIgnored(t *testing.T) {
	terms, heartbeat := startTerms()
	now := startTime + 100*time.Millisecond
	terms[1].Receive(1, terms[0].Close(false, 0, 1, now), now, now)
	if terms[1].Receive(1, heartbeat, now, now); terms[1].GetHolder(now) != 0 || terms[1].GetExpiry() != now {
		t.Errorf("a closed connection has the holder %d and the expiry %v", terms[1].GetHolder(now), terms[1].GetExpiry())
	}
}

func TestLateHeartbeatOfEarlierConnectionKeepsTheBackoff(t *testing.T) {
	terms, heartbeat := startTerms()
	now, member := startTime+100*time.Millisecond, terms[1]
	member.Receive(1, terms[0].Close(true, 0, 1, now), now, now)
	member.Open(0, now)
	member.Close(true, 0, 1, now)
	if member.Receive(1, heartbeat, startTime, now); member.GetHolder(now) != 0 || member.GetFailureCount() != 2 {
		t.Errorf("the holder is %d, after %d failures", member.GetHolder(now), member.GetFailureCount())
	}
}

func TestBackoffAppliesIfEndOfHolderIsLateOrLost(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		terms, _ := startTerms()
		successor, member, now := terms[1], terms[2], startTime+100*time.Millisecond
		closed := terms[0].Close(true, 0, 1, now)
		successor.Receive(1, closed, now, now)
		successor.Open(0, now)
		member.Receive(2, successor.BuildHeartbeat(time.Second, now), now+time.Millisecond, now)
		if isLate {
			member.Receive(1, closed, now, now)
		} else {
			now += time.Second
		}
		if member.Receive(2, successor.Close(true, 0, 1, now), now+time.Millisecond, now); member.GetExpiry() != now+minBackoff {
			t.Errorf("late %t: the member acts after %v, expected %v", isLate, member.GetExpiry()-now, minBackoff)
		}
	}
}

func TestFailuresBackOffAcrossMembers(t *testing.T) {
	terms, _ := startTerms()
	now, opener := startTime, terms[0]
	for index, expected := range []time.Duration{0, minBackoff, 2 * minBackoff, 4 * minBackoff, 8 * minBackoff, 16 * minBackoff, 32 * minBackoff, maxBackoffLimit, maxBackoffLimit} {
		closed, next := opener.Close(true, 0, 1, now), terms[(index+1)%2]
		if next.Receive(opener.Self, closed, now, now); next.GetExpiry()-now != expected {
			t.Fatalf("failure %d is followed by %v, expected %v", index+1, next.GetExpiry()-now, expected)
		}
		now, opener = next.GetExpiry()+time.Millisecond, next
		opener.Open(0, now)
	}
	if closed := opener.Close(true, 0, 10, now); closed.Timeout != probeInterval/10 {
		t.Errorf("a failure in a group of 10 feeds is followed by %v", closed.Timeout)
	}
	opener.Open(0, now)
	opener.Hold(now)
	if closed := opener.Close(true, 0, 1, now+2*stableTime); closed.Timeout != 0 {
		t.Errorf("the failure of a stable connection is followed by %v", closed.Timeout)
	}
}

func TestHeartbeatEncoding(t *testing.T) {
	_, full := startTerms()
	for _, sent := range []Heartbeat{full, {State: StateHandingOver, Number: 9, Timeout: time.Hour, IsShort: true}} {
		var w wire.Writer
		sent.Encode(&w)
		sent.Timeout = min(sent.Timeout, maxHeartbeatTimeout)
		if received := DecodeHeartbeat(&wire.Reader{Bytes: w.Bytes}); !reflect.DeepEqual(received, sent) {
			t.Errorf("decoded %+v, expected %+v", received, sent)
		}
		truncated := wire.Reader{Bytes: w.Bytes[:len(w.Bytes)-1]}
		if DecodeHeartbeat(&truncated); !truncated.HasFailed {
			t.Error("a truncated heartbeat is accepted")
		}
	}
}

func TestMemberThatHasClosedCanSucceedTheHolder(t *testing.T) {
	terms, heartbeat := startTerms()
	holder, member := terms[0], terms[1]
	member.Open(0, startTime)
	member.Receive(1, heartbeat, startTime, startTime)
	holder.Receive(2, member.Close(false, 0, 1, startTime), startTime, startTime)
	holder.HandOver(startTime)
	member.Receive(1, holder.BuildHeartbeat(time.Second, startTime), startTime, startTime)
	if member.Open(0, startTime); member.Receive(1, heartbeat, startTime, startTime) {
		t.Error("a heartbeat from before the hand-over closes the successor's connection")
	}
	if member.Hold(startTime); !holder.Receive(2, member.BuildHeartbeat(time.Second, startTime), startTime, startTime) {
		t.Error("the holder ignores the member's second connection")
	}
}
