package attach

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// misfit is the error for a value in a text file that its column's type cannot hold.
var misfit = regexp.MustCompile(`(?s)^(.*?line \d+: ")(.*)(" in column .*)$`)

// failure is the answer of a listing that failed. The error may quote a row, and a job writes it into the ledger.
// So only a user at this site is told that of a restricted table.
func (d *desk) failure(question Question, cause error) Answer {
	answer := Answer{Why: cause.Error(), Refused: isRefusal(cause)}
	if question.New != nil {
		return answer
	}
	ctx, cancel := context.WithTimeout(d.ctx, askLimit)
	defer cancel()
	rules, err := ledger.ResidencyOf(d.Ledger.Local()).Rules(ctx)
	if err != nil {
		return Answer{Why: err.Error()}
	}
	if region := rules.OfTable(question.Table).Whole(); region.Restricts() {
		slog.Warn("cannot list an attached table", "table", question.Table, "err", cause)
		answer.Why = fmt.Sprintf("the files of table %s could not be listed: the reason may quote a row, and %v, "+
			"so it is only in the log of node %s; repeating `braid attach` there shows it too", question.Table, region, d.Mesh.Self())
	} else if found := misfit.FindStringSubmatch(answer.Why); found != nil {
		if start, cut := piece.Revealed(found[2]); cut { // the file and the line show where the rest is
			answer.Why = found[1] + start + "..." + found[3]
		}
	}
	return answer
}
