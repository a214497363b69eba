package job

import (
	"fmt"
	"slices"
)

// Check says why a reader could not follow a status that came over a link or from the ledger.
func (s Status) Check() error {
	noSite := func(site int) bool { return site >= len(s.Sites) }
	for i, stage := range s.Stages {
		m := stage.Market
		if len(stage.Groups) > 0 && len(stage.Sites) < len(s.Sites) ||
			m != nil && (len(m.Reducers) < max(len(m.Bids), len(stage.Groups)) || slices.ContainsFunc(m.Reducers, noSite)) {
			return fmt.Errorf("stage %d of a job's status names sites or groups that it does not have", i+1)
		}
	}
	return nil
}
