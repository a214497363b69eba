package origin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/api/googleapi"
)

// repeated sends a request to Google again after the statuses for which its documentation asks that.
// The clients of S3 and Azure do so by themselves, as often.
func repeated[T any](ctx context.Context, send func(...googleapi.CallOption) (T, error)) (T, error) {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval = 50 * time.Millisecond
	return backoff.Retry(ctx, func() (T, error) {
		answer, err := send()
		refusal, refused := errors.AsType[*googleapi.Error](err)
		if err == nil || refused && (refusal.Code == http.StatusRequestTimeout || refusal.Code == http.StatusTooManyRequests || refusal.Code >= http.StatusInternalServerError) {
			return answer, err
		}
		return answer, backoff.Permanent(err)
	}, backoff.WithBackOff(pauses), backoff.WithMaxTries(requestTries))
}
