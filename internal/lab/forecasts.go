package lab

import (
	"context"
	"time"

	"braid/client"
	"braid/internal/lab/cluster"
)

// A ForecastReport is what `braid forecast` said at one time of the night. Both times count from time 0.
type ForecastReport struct {
	AtS  float64 `json:"at_s"`
	EndS float64 `json:"end_s"`
}

// sampleForecasts asks until the context ends. A question that gets no answer is left out.
func sampleForecasts(ctx context.Context, user *cluster.User, zero time.Time, every time.Duration) (all []ForecastReport) {
	for every > 0 && cluster.Sleep(ctx, every) {
		_ = user.Do(ctx, 0, func(ctx context.Context, c *client.Client) error {
			f, err := client.Forecast(ctx, c)
			if err == nil && f.End != nil {
				all = append(all, ForecastReport{secondsSince(zero), f.End.AsTime().Sub(zero).Seconds()})
			}
			return err
		})
	}
	return all
}
