package check

import (
	"cmp"
	"slices"
	"sort"
)

// FeedInfo is what a driver knows about a feed before the run.
type FeedInfo struct {
	Group string
	// Rank is 1 for the most popular feed, and 0 if it is unknown.
	Rank int
}

// version is one published version.
type version struct {
	number      uint64
	publishedAt int64
	// fetchedAt is when the first tab received the version from the provider, or never.
	fetchedAt int64
	// isUpdate is 1 if a counted tab watched the feed at publishedAt. Shards set it atomically.
	isUpdate uint32
	hash     Hash
	// servedAt is the provider's first response with the content, or never.
	servedAt int64
	// savedAt is the first report that the version is saved, or never.
	savedAt           int64
	isFetchedAfterEnd bool
	holders           []int
	heldSince         []int64 // When each of holders stored the version.
}

type request struct {
	RequestSample
	version     uint64
	isBatchPart bool
}

type feed struct {
	// versions is ordered by number and by publishedAt.
	versions []version
	group    int
	// decile is among all feeds and groupDecile within the group; both are -1 if unknown.
	decile, groupDecile int
	rank                int
	requests            []request
}

// findVersion returns the index of the version with number, or the index that it would have.
func (f *feed) findVersion(number uint64) (int, bool) {
	if len(f.versions) > 0 {
		if index := number - f.versions[0].number; index < uint64(len(f.versions)) && f.versions[index].number == number {
			return int(index), true
		}
	}
	index := sort.Search(len(f.versions), func(index int) bool { return f.versions[index].number >= number })
	return index, index < len(f.versions) && f.versions[index].number == number
}

// getVersion returns the version with number, or nil if it is not published.
func (f *feed) getVersion(number uint64) *version {
	if index, isFound := f.findVersion(number); isFound {
		return &f.versions[index]
	}
	return nil
}

// countPublished returns the number of versions published at or before now.
func (f *feed) countPublished(now int64) int {
	return sort.Search(len(f.versions), func(index int) bool { return f.versions[index].publishedAt > now })
}

// visitDeciles sorts indexes by compare and calls visit with the decile of each.
func visitDeciles(indexes []int, compare func(a, b int) int, visit func(index, decile int)) {
	slices.SortStableFunc(indexes, compare)
	for position, index := range indexes {
		visit(index, position*decileCount/len(indexes))
	}
}

// listFeeds returns the indexes of the feeds of group, or of all feeds if group is negative.
func (o *Observer) listFeeds(group int) []int {
	var indexes []int
	for index := range o.feeds {
		if group < 0 || o.feeds[index].group == group {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (o *Observer) declareFeeds(infos []FeedInfo) {
	for _, info := range infos {
		o.feeds = append(o.feeds, feed{group: internName(&o.groupNames, info.Group), rank: info.Rank})
	}
	compareRanks := func(a, b int) int { return cmp.Compare(infos[a].Rank, infos[b].Rank) }
	visitDeciles(o.listFeeds(-1), compareRanks, func(index, decile int) { o.feeds[index].decile = decile })
	for group := range o.groupNames {
		visitDeciles(o.listFeeds(group), compareRanks, func(index, decile int) { o.feeds[index].groupDecile = decile })
	}
}

func (o *Observer) getFeed(index int) *feed {
	for index >= len(o.feeds) {
		o.feeds = append(o.feeds, feed{group: internName(&o.groupNames, ""), decile: -1, groupDecile: -1})
	}
	return &o.feeds[index]
}

// internName returns the index of name in *names, and first appends it if it is missing.
func internName(names *[]string, name string) int {
	if index := slices.Index(*names, name); index >= 0 {
		return index
	}
	*names = append(*names, name)
	return len(*names) - 1
}
