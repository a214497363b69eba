package origin

// Every store and catalog is asked up to requestTries times after a fault that may pass. The clients of S3 and Azure do that by
// themselves, and must: they sign each try anew, and S3's also follows a bucket to its region. This file does it for the others.

import (
	"io"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"

	"braid/internal/base/ctxtime"
)

// mayPass reports whether a request that got a status is worth repeating.
func mayPass(status int) bool {
	return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

// repeating sends a request again after such a status, or after a broken connection.
type repeating struct {
	http.RoundTripper
	// writes says that it is safe to repeat a request which is no GET. A catalog's commit may have been made, whatever the answer.
	writes bool
}

func (r repeating) RoundTrip(req *http.Request) (*http.Response, error) {
	hasBody := req.Body != nil && req.Body != http.NoBody
	if req.Method != http.MethodGet && !r.writes || hasBody && req.GetBody == nil {
		return r.RoundTripper.RoundTrip(req)
	}
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval = 50 * time.Millisecond
	for try := 1; ; try++ {
		res, err := r.RoundTripper.RoundTrip(req)
		if try == requestTries || req.Context().Err() != nil || err == nil && !mayPass(res.StatusCode) {
			return res, err
		} else if err == nil {
			_, _ = io.CopyN(io.Discard, res.Body, 4<<10) // so that the connection can be used again
			res.Body.Close()
		}
		if !ctxtime.Sleep(req.Context(), pauses.NextBackOff()) {
			return nil, req.Context().Err()
		}
		if req = req.Clone(req.Context()); hasBody {
			if req.Body, err = req.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}
