package keep

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// highestPrice keeps every cost a finite number.
const highestPrice = 1e9

// The prices are a record of their own, since every driver follows them.
func prices(l *ledger.Ledger) core.Collection[piece.Prices] {
	return core.NewCollection[piece.Prices](&l.Core, "prices")
}

// ReadPrices returns the prices that an administrator has given to the sites' outgoing traffic.
func ReadPrices(ctx context.Context, l *ledger.Ledger) (piece.Prices, error) {
	all, err := prices(l).All(ctx)
	return all[policyKey], err
}

// FollowPrices calls back with those prices, at once and after each change, until the context ends.
func FollowPrices(ctx context.Context, l *ledger.Ledger, each func(piece.Prices)) {
	prices(l).Follow(ctx, func(all map[string]piece.Prices) { each(all[policyKey]) })
}

// ChangePrices sets the given prices, or none of them. Zero takes one away, also from a site that is no longer among the cluster's.
func ChangePrices(ctx context.Context, l *ledger.Ledger, change piece.Prices, sites []piece.Site) error {
	for site, price := range change {
		if !(price >= 0 && price <= highestPrice) {
			return fmt.Errorf("%w: the price at %s must be a number from 0 to %.0f", core.ErrInvalid, site, highestPrice)
		} else if price > 0 && !slices.Contains(sites, site) {
			return fmt.Errorf("%w: there is no site %q; the sites are %v", core.ErrInvalid, site, sites)
		}
	}
	return prices(l).Update(ctx, policyKey, func(old *piece.Prices) (*piece.Prices, error) {
		next := piece.Prices{}
		if old != nil {
			maps.Copy(next, *old)
		}
		maps.Copy(next, change)
		maps.DeleteFunc(next, func(_ piece.Site, price float64) bool { return price == 0 })
		return &next, nil
	})
}
