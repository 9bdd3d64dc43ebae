package gossipsub

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// topology is the result of discovery.
type topology struct {
	// links has the dialing and the dialed tab of each connection.
	links     [][2]int
	neighbors []map[int]bool
}

// planTopology connects the watchers of each feed until they form one component in which each
// has degree neighbors, or all other watchers. A connection counts for every feed that its two
// tabs share, and rare feeds go first, so popular feeds need few connections of their own.
func planTopology(tabCount int, watchersByFeed [][]int, degree int, random *rand.Rand) *topology {
	t := &topology{neighbors: make([]map[int]bool, tabCount)}
	for tab := range t.neighbors {
		t.neighbors[tab] = map[int]bool{}
	}
	byPopularity := slices.SortedStableFunc(slices.Values(watchersByFeed), func(a, b []int) int { return cmp.Compare(len(a), len(b)) })
	for _, watchers := range byPopularity {
		watchers = slices.Clone(watchers)
		random.Shuffle(len(watchers), func(i, j int) { watchers[i], watchers[j] = watchers[j], watchers[i] })
		t.fillDegrees(watchers, min(degree, len(watchers)-1), random)
		t.joinComponents(watchers)
	}
	return t
}

func (t *topology) addLink(dialer, listener int) {
	t.links = append(t.links, [2]int{dialer, listener})
	t.neighbors[dialer][listener], t.neighbors[listener][dialer] = true, true
}

// fillDegrees prefers connections that both sides need, and then tabs with few connections.
func (t *topology) fillDegrees(watchers []int, degree int, random *rand.Rand) {
	deficits := map[int]int{}
	for _, tab := range watchers {
		deficits[tab] = degree
	}
	for _, tab := range watchers {
		for neighbor := range t.neighbors[tab] {
			if _, isWatcher := deficits[neighbor]; isWatcher {
				deficits[tab]--
			}
		}
	}
	for _, tab := range watchers {
		for deficits[tab] > 0 {
			partner := -1
			for _, index := range random.Perm(len(watchers)) {
				candidate := watchers[index]
				if candidate == tab || t.neighbors[tab][candidate] {
					continue
				}
				if deficits[candidate] > 0 {
					partner = candidate
					break
				}
				if partner < 0 || len(t.neighbors[candidate]) < len(t.neighbors[partner]) {
					partner = candidate
				}
			}
			t.addLink(tab, partner)
			deficits[tab]--
			deficits[partner]--
		}
	}
}

// joinComponents links each further component of watchers to the one before it.
func (t *topology) joinComponents(watchers []int) {
	isUnvisited := map[int]bool{}
	for _, tab := range watchers {
		isUnvisited[tab] = true
	}
	for index, first := range watchers {
		if !isUnvisited[first] {
			continue
		}
		delete(isUnvisited, first)
		for queue := []int{first}; len(queue) > 0; queue = queue[1:] {
			for neighbor := range t.neighbors[queue[0]] {
				if isUnvisited[neighbor] {
					delete(isUnvisited, neighbor)
					queue = append(queue, neighbor)
				}
			}
		}
		if index > 0 {
			t.addLink(first, watchers[index-1])
		}
	}
}
