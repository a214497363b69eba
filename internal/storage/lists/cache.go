package lists

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"braid/internal/base/piece"
)

// A cache has the files that were used last, up to some bytes. Files never change, so it is never stale.
type cache struct {
	fetches singleflight.Group

	mu    sync.Mutex
	files *simplelru.LRU[piece.Hash, []byte]
	room  int
}

func newCache(bytes int) *cache {
	c := &cache{room: bytes}
	c.files, _ = simplelru.NewLRU(math.MaxInt, func(_ piece.Hash, data []byte) { c.room += cap(data) }) // fails only for a size below 1
	return c
}

func (c *cache) add(hash piece.Hash, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files.Contains(hash) {
		return
	}
	c.files.Add(hash, data)
	for c.room -= cap(data); c.room < 0; {
		c.files.RemoveOldest()
	}
}

func (c *cache) find(hash piece.Hash) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.files.Get(hash)
}

// get shares one fetch between all who want a file from the same place. The fetch outlasts a caller
// who gives up, so that a short timeout never makes a long transfer begin again. It must end by itself.
func (c *cache) get(ctx context.Context, hash piece.Hash, from string, fetch func(context.Context) ([]byte, error)) ([]byte, error) {
	if data, found := c.find(hash); found {
		return data, nil
	}
	fetched := c.fetches.DoChan(string(hash[:])+from, func() (any, error) {
		if data, found := c.find(hash); found { // another fetch has just ended
			return data, nil
		}
		data, err := fetch(context.WithoutCancel(ctx))
		if err == nil {
			c.add(hash, data)
		}
		return data, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-fetched:
		return result.Val.([]byte), result.Err
	}
}
