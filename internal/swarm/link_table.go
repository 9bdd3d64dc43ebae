package swarm

import "github.com/fetchmesh/fetchmesh/internal/core"

// linkBucketCount is about the number of links of a tab. Their ids are consecutive, so chains are short.
const linkBucketCount = 64

// linkTable is a hash table with chaining. It finds a link with two cache misses, where a map takes five.
type linkTable [linkBucketCount]*link

func (t *linkTable) get(id core.LinkID) *link {
	l := t[id%linkBucketCount]
	for l != nil && l.id != id {
		l = l.next
	}
	return l
}

func (t *linkTable) add(l *link) { l.next, t[l.id%linkBucketCount] = t[l.id%linkBucketCount], l }

// remove deletes l, which must be present.
func (t *linkTable) remove(l *link) {
	pointer := &t[l.id%linkBucketCount]
	for *pointer != l {
		pointer = &(*pointer).next
	}
	*pointer = l.next
}

func (t *linkTable) listAll() (links []*link) {
	for _, l := range t {
		for ; l != nil; l = l.next {
			links = append(links, l)
		}
	}
	return links
}
