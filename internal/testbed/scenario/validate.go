package scenario

import (
	"cmp"
	"math"
	"slices"
)

// validate checks the constraints between keys. root locates the errors.
func (s *Scenario) validate(root value) error {
	return cmp.Or(
		s.validateClasses(root.getChild("tabs").getChild("classes")),
		s.validateGroups(root.getChild("feeds").getChild("groups")),
		s.validateEvents(root.getChild("events")),
	)
}

func (s *Scenario) validateClasses(classes value) error {
	var names []string
	var fractions []float64
	for _, class := range s.Tabs.Classes {
		names, fractions = append(names, class.Name), append(fractions, class.Fraction)
	}
	return cmp.Or(checkUniqueNames(classes, names), checkFractionSum(classes, fractions))
}

func (s *Scenario) validateGroups(groups value) error {
	var names []string
	for _, group := range s.Feeds.Groups {
		names = append(names, group.Name)
	}
	if err := checkUniqueNames(groups, names); err != nil {
		return err
	}
	if count := s.Feeds.CountFeeds(); count > MaxFeedCount {
		return groups.newError("got %d feeds in all, expected at most %d", count, MaxFeedCount)
	}
	if _, index := s.Feeds.AssignRanks(); index >= 0 {
		group := s.Feeds.Groups[index]
		return groups.getItem(index).getChild("ranks").newError(
			"ranks %d to %d have no room for %d feeds: there are %d ranks, shared with the other groups",
			group.Ranks.Min, group.Ranks.Max, group.Count, s.Feeds.CountZipfFeeds())
	}
	return nil
}

func (s *Scenario) validateEvents(events value) error {
	tabCount, feedCount := s.Tabs.Count, s.Feeds.CountFeeds()
	for index, event := range s.Events {
		if event.FeedRank > feedCount {
			return events.getItem(index).getChild("feed_rank").newError("got %d, expected at most the feed count %d", event.FeedRank, feedCount)
		}
		if event.Type == EventJoin {
			if tabCount += s.CountJoiningTabs(event); tabCount > MaxTabCount {
				return events.getItem(index).getChild("fraction").newError("makes %d tabs in all, expected at most %d", tabCount, MaxTabCount)
			}
		}
	}
	return nil
}

func checkUniqueNames(list value, names []string) error {
	for index, name := range names {
		if slices.Index(names, name) < index {
			return list.getItem(index).getChild("name").newError("%q is the name of an earlier item", name)
		}
	}
	return nil
}

// CountJoiningTabs returns the number of tabs that an EventJoin adds.
func (s *Scenario) CountJoiningTabs(event Event) int {
	return int(math.Round(event.Fraction * float64(s.Tabs.Count)))
}

// CountFeeds returns the number of feeds in all groups.
func (f *Feeds) CountFeeds() int {
	count := 0
	for _, group := range f.Groups {
		count += group.Count
	}
	return count
}

// CountZipfFeeds returns the number of feeds in groups without Watchers.
func (f *Feeds) CountZipfFeeds() int {
	count := 0
	for _, group := range f.Groups {
		if group.Watchers == nil {
			count += group.Count
		}
	}
	return count
}

// AssignRanks returns one placement of the groups that have Ranks: element i is
// the index of the group at Zipf rank i+1, or -1 for a free rank. failedGroup
// is the index of a group that does not fit, or -1.
func (f *Feeds) AssignRanks() (groupByRank []int, failedGroup int) {
	var constrained []int
	for index, group := range f.Groups {
		if group.Ranks != nil {
			constrained = append(constrained, index)
		}
	}
	// Giving the lowest free ranks to the range that ends first finds a placement whenever one exists.
	slices.SortStableFunc(constrained, func(a, b int) int { return f.Groups[a].Ranks.Max - f.Groups[b].Ranks.Max })
	groupByRank = slices.Repeat([]int{-1}, f.CountZipfFeeds())
	for _, index := range constrained {
		ranks, remaining := f.Groups[index].Ranks, f.Groups[index].Count
		for rank := ranks.Min; remaining > 0; rank++ {
			if rank > min(ranks.Max, len(groupByRank)) {
				return nil, index
			}
			if groupByRank[rank-1] < 0 {
				groupByRank[rank-1] = index
				remaining--
			}
		}
	}
	return groupByRank, -1
}
