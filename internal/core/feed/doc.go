// Package feed has what all protocols know about a feed, and the table of a peer's feeds.
//
// Each protocol extends Feed by embedding: display.Feed embeds feed.Feed, and so on up to
// fetch.Feed, which is the one that is allocated.
//
// Invariant: a feed's record and announcement have been verified, and the table is sorted by id.
package feed
