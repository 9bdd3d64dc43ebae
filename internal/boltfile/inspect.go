// Package boltfile checks the structure of a bbolt file before bbolt maps it.
//
// bbolt trusts its pages: a damaged one makes it panic, fault or recurse without
// end, also in Tx.Check, whose goroutine no caller can recover. Inspect reads the
// file with bounds checks instead. It knows version 2 of bbolt's format.
package boltfile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"os"
)

// Every error of Inspect has one of these in its chain. A read can fail although the file is intact, so ErrUnreadable takes precedence.
var (
	ErrDamaged    = errors.New("the file is damaged")
	ErrUnreadable = errors.New("a read of the file failed")
)

const (
	magic         = 0xED0CDAED
	formatVersion = 2

	branchPage   = 0x01
	leafPage     = 0x02
	freelistPage = 0x10
	bucketFlag   = 0x01

	pageHeaderBytes   = 16
	elementBytes      = 16
	bucketHeaderBytes = 16
	metaBytes         = 64
	minPageBytes      = 1 << 10
	maxPageBytes      = 1 << 24
	// maxDepth is far above the depth of a tree that fits on a disk.
	maxDepth = 64
)

// bbolt writes integers in the machine's byte order.
var order = binary.NativeEndian

// Visitor receives an entry of a top-level bucket, and may keep its arguments. bucket is nil if damage has made it unknown.
type Visitor func(bucket, key, value []byte)

type meta struct {
	pageBytes                                int64
	root, freelist, pageCount, transactionID uint64
}

type inspector struct {
	meta
	file      io.ReaderAt
	fileBytes int64
	visit     Visitor
	isClaimed map[uint64]bool
	// hasLostPages is set if damage has cut a subtree off the root.
	hasLostPages bool
	// err is the first damage found, and readErr the first read that failed.
	err, readErr error
}

// keyRange has the keys from min up to, but excluding, max. A nil bound is open.
type keyRange struct{ min, max []byte }

// Inspect returns nil if bbolt can safely read and write file, which no process may
// write meanwhile. It cannot see changed bytes inside a key or a value. It passes each entry
// on an intact page to visit, which may be nil, also if the file is damaged.
func Inspect(file io.ReaderAt, fileBytes int64, visit Visitor) error {
	i := inspector{file: file, fileBytes: fileBytes, visit: visit, isClaimed: map[uint64]bool{}}
	if !i.readLatestMeta() {
		i.meta, i.hasLostPages = meta{pageBytes: int64(os.Getpagesize()), pageCount: math.MaxUint64}, true
	} else {
		if i.pageCount > uint64(fileBytes/i.pageBytes) {
			i.reportDamage("it has %d bytes, expected %d pages of %d", fileBytes, i.pageCount, i.pageBytes)
		}
		i.walkPage(i.readPage(i.root), nil, keyRange{}, 0)
		i.checkFreelist()
	}
	if i.hasLostPages && visit != nil {
		i.visitUnreachableLeaves()
	}
	return cmp.Or(i.readErr, i.err)
}

// readAt reports whether it has filled buffer.
func (i *inspector) readAt(buffer []byte, offset int64) bool {
	_, err := i.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		i.reportDamage("it ends before offset %d", offset+int64(len(buffer)))
	} else if err != nil && i.readErr == nil {
		i.readErr = fmt.Errorf("%w at offset %d: %w", ErrUnreadable, offset, err)
	}
	return err == nil
}

func (i *inspector) reportDamage(format string, arguments ...any) {
	if i.err == nil {
		i.err = fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, arguments...))
	}
}

// readLatestMeta reports whether either meta page is intact. One damaged meta page is
// damage too: bbolt would use the other, and silently lose the last transaction.
func (i *inspector) readLatestMeta() bool {
	first, hasFirst := i.readMeta(0)
	secondOffset := int64(os.Getpagesize())
	if hasFirst {
		secondOffset = first.pageBytes
	}
	second, hasSecond := i.readMeta(secondOffset)
	if i.meta = first; hasSecond && (!hasFirst || second.transactionID > first.transactionID) {
		i.meta = second
	}
	return hasFirst || hasSecond
}

func (i *inspector) readMeta(offset int64) (m meta, isIntact bool) {
	data := make([]byte, metaBytes)
	isRead := i.readAt(data, offset+pageHeaderBytes)
	checksum := fnv.New64a()
	checksum.Write(data[:56])
	m = meta{int64(order.Uint32(data[8:])), order.Uint64(data[16:]), order.Uint64(data[32:]), order.Uint64(data[40:]), order.Uint64(data[48:])}
	isIntact = isRead && order.Uint32(data) == magic && order.Uint32(data[4:]) == formatVersion &&
		order.Uint64(data[56:]) == checksum.Sum64() && m.pageBytes >= minPageBytes && m.pageBytes <= maxPageBytes
	if !isIntact {
		i.reportDamage("the meta page at offset %d is invalid", offset)
	}
	return m, isIntact
}

// claimPage reports whether id is a page of the file that nothing else refers to.
func (i *inspector) claimPage(id uint64) bool {
	if id < 2 || id >= min(i.pageCount, uint64(i.fileBytes/i.pageBytes)) || i.isClaimed[id] {
		i.reportDamage("page %d is out of range or has two references", id)
		return false
	}
	i.isClaimed[id] = true
	return true
}

// readPage returns page id with its overflow pages, or nil if it is damaged.
func (i *inspector) readPage(id uint64) []byte {
	header := make([]byte, pageHeaderBytes)
	if !i.claimPage(id) || !i.readAtPage(header, id) {
		return nil
	}
	overflowCount := uint64(order.Uint32(header[12:]))
	if order.Uint64(header) != id || overflowCount >= uint64(i.fileBytes/i.pageBytes)-id {
		i.reportDamage("page %d has an invalid header", id)
		return nil
	}
	page := make([]byte, int64(overflowCount+1)*i.pageBytes)
	if !i.readAtPage(page, id) {
		return nil
	}
	// A damaged count would claim intact pages, which the recover then skips. bbolt allocates at most one page more than it fills.
	if usedCount := countUsedPages(page, i.pageBytes); usedCount < overflowCount {
		i.reportDamage("page %d has %d overflow pages, expected at most %d", id, overflowCount, usedCount)
		overflowCount = usedCount - 1
	}
	for index := range overflowCount {
		if !i.claimPage(id + 1 + index) {
			return nil
		}
	}
	return page
}

// countUsedPages returns the number of pages that the elements of an intact branch or leaf fill, and the size of any other page.
func countUsedPages(page []byte, pageBytes int64) uint64 {
	elements, _, isIntact := decodeElements(page, keyRange{})
	usedBytes := len(page)
	if isIntact {
		usedBytes = pageHeaderBytes
		for _, e := range elements {
			usedBytes += elementBytes + len(e.key) + len(e.value)
		}
	}
	return uint64((int64(usedBytes) + pageBytes - 1) / pageBytes)
}

func (i *inspector) readAtPage(buffer []byte, id uint64) bool {
	return i.readAt(buffer, int64(id)*i.pageBytes)
}

// element is an entry of a leaf page, or a reference to the page child in a branch page.
type element struct {
	key, value []byte
	isBucket   bool
	child      uint64
}

// decodeElements returns false unless page is a branch or a leaf whose keys rise within bounds.
func decodeElements(page []byte, bounds keyRange) (elements []element, isBranch, isIntact bool) {
	if len(page) < pageHeaderBytes {
		return nil, false, false
	}
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	isBranch = kind == branchPage && count > 0
	if !isBranch && kind != leafPage || pageHeaderBytes+count*elementBytes > len(page) {
		return nil, false, false
	}
	for index := range count {
		data := page[pageHeaderBytes+index*elementBytes:]
		var e element
		var start, keyBytes, valueBytes uint64
		if isBranch {
			start, keyBytes, e.child = uint64(order.Uint32(data)), uint64(order.Uint32(data[4:])), order.Uint64(data[8:])
		} else {
			e.isBucket = order.Uint32(data)&bucketFlag != 0
			start, keyBytes, valueBytes = uint64(order.Uint32(data[4:])), uint64(order.Uint32(data[8:])), uint64(order.Uint32(data[12:]))
		}
		if keyBytes == 0 || start+keyBytes+valueBytes > uint64(len(data)) {
			return nil, false, false
		}
		e.key, e.value = data[start:][:keyBytes], data[start+keyBytes:][:valueBytes]
		if bytes.Compare(e.key, bounds.min) < 0 || bounds.max != nil && bytes.Compare(e.key, bounds.max) >= 0 ||
			index > 0 && bytes.Compare(e.key, elements[index-1].key) <= 0 {
			return nil, false, false
		}
		elements = append(elements, e)
	}
	return elements, isBranch, true
}

// walkPage checks the subtree of page. bucket is nil in the root bucket, which has only buckets. These have only values.
func (i *inspector) walkPage(page, bucket []byte, bounds keyRange, depth int) {
	elements, isBranch, isIntact := decodeElements(page, bounds)
	if !isIntact || depth > maxDepth {
		i.reportDamage("a page of bucket %q is invalid", bucket)
		i.hasLostPages = true
		return
	}
	// A write finds a page's entry in its parent by that page's first key.
	if bounds.min != nil && (len(elements) == 0 || !bytes.Equal(elements[0].key, bounds.min)) {
		i.reportDamage("a page of bucket %q does not begin with the key that its parent has for it", bucket)
	}
	for index, e := range elements {
		switch {
		case isBranch:
			childBounds := keyRange{e.key, bounds.max}
			if index+1 < len(elements) {
				childBounds.max = elements[index+1].key
			}
			i.walkPage(i.readPage(e.child), bucket, childBounds, depth+1)
		case e.isBucket != (bucket == nil) || e.isBucket && len(e.value) < bucketHeaderBytes:
			i.reportDamage("an entry of bucket %q is invalid", bucket)
			i.hasLostPages = true
		case e.isBucket:
			i.walkBucket(e.key, e.value, depth+1)
		case i.visit != nil:
			i.visit(bucket, e.key, e.value)
		}
	}
}

// walkBucket checks a bucket, whose header has its root page, or zero if its only leaf follows the header.
func (i *inspector) walkBucket(name, header []byte, depth int) {
	page := header[bucketHeaderBytes:]
	if root := order.Uint64(header); root != 0 {
		page = i.readPage(root)
	} else if len(page) < pageHeaderBytes || order.Uint64(page) != 0 || order.Uint16(page[8:]) != leafPage {
		page = nil
	}
	i.walkPage(page, name, keyRange{}, depth)
}

// checkFreelist finds a free page that is in use, which a later write would overwrite, and a page that is neither.
func (i *inspector) checkFreelist() {
	page := i.readPage(i.freelist)
	if page == nil || order.Uint16(page[8:]) != freelistPage {
		i.reportDamage("page %d is no freelist", i.freelist)
		return
	}
	ids, count := page[pageHeaderBytes:], uint64(order.Uint16(page[10:]))
	if count == math.MaxUint16 { // The count is then the first element.
		ids, count = ids[8:], order.Uint64(ids)
	}
	if count > uint64(len(ids)/8) {
		i.reportDamage("the freelist has %d entries in %d bytes", count, len(ids))
		return
	}
	for index := range count {
		i.claimPage(order.Uint64(ids[index*8:]))
	}
	if claimedCount := uint64(len(i.isClaimed)) + 2; claimedCount != i.pageCount {
		i.reportDamage("%d of %d pages are in use or free", claimedCount, i.pageCount)
		i.hasLostPages = true
	}
}
