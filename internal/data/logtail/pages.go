package logtail

import "slices"

type pageState uint8

const (
	// pageErased holds zeros.
	pageErased pageState = iota
	// pageStale may hold a part of a record that is no longer live.
	pageStale
	// pageLive must not be written, because the last durable record needs it.
	pageLive
)

// pageMap allocates the pages of the file. Records are freed in their order of arrival, so its next-fit policy
// makes a ring, which can also grow at any time.
type pageMap struct {
	states []pageState
	// head follows the last record.
	head int
}

func (m *pageMap) setStates(pages extent, state pageState) {
	for index := range pages.count {
		m.states[pages.first+index] = state
	}
}

func (m *pageMap) claimExtent(pages extent) {
	m.setStates(pages, pageLive)
	m.head = pages.first + pages.count
}

// findRoom returns the first page of a run of pageCount pages that are not live.
func (m *pageMap) findRoom(pageCount int) (first int, isFound bool) {
	for _, first := range []int{m.head, 0} {
		for index := first; index < len(m.states); index++ {
			if m.states[index] == pageLive {
				first = index + 1
			} else if index+1-first == pageCount {
				return first, true
			}
		}
	}
	return 0, false
}

// findStale returns the first run of up to maxCount stale pages from the page first on. It is empty if there is none.
func (m *pageMap) findStale(first, maxCount int) (pages extent) {
	first = min(first, len(m.states))
	if offset := slices.Index(m.states[first:], pageStale); offset >= 0 {
		pages.first = first + offset
		for _, state := range m.states[pages.first:min(pages.first+maxCount, len(m.states))] {
			if state != pageStale {
				break
			}
			pages.count++
		}
	}
	return pages
}
