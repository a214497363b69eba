package service

import (
	"context"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/serve/auth"
	"braid/internal/storage/keep"
)

// changePrices gives the prices in force, after changing those that are given.
func changePrices(ctx context.Context, s *Service, given map[string]float64) (map[string]float64, error) {
	if len(given) > 0 {
		change := piece.Prices{}
		for site, price := range given {
			change[piece.Site(site)] = price
		}
		err := auth.From(ctx).Need(auth.Administer)
		if err == nil {
			err = keep.ChangePrices(ctx, s.Ledger, change, s.Mesh.Sites())
		}
		if auth.Audit(ctx, "change the prices of egress", err, "to", given); err != nil {
			return nil, err
		}
	}
	prices, err := keep.ReadPrices(ctx, s.Ledger)
	all := map[string]float64{}
	for site, price := range prices {
		all[string(site)] = price
	}
	return all, err
}

func addTraffic(to *api.JobStatus, traffic piece.Traffic) {
	to.LinkBytes, to.EgressCost = traffic.Total(), traffic.Cost
	for link, bytes := range traffic.Links() {
		to.Links = append(to.Links, &api.LinkTraffic{From: legible(string(link[0])), To: legible(string(link[1])), Bytes: bytes})
	}
}
