package ledger

// checkSentAfterCancel keeps a retry from undoing a later cancel, which leaves the job the attempt that the retry names.
func (t *txn) checkSentAfterCancel(j Job) error {
	if j.State != Cancelled {
		return nil
	}
	kvs, err := t.Peek(j.key())
	if err != nil {
		return err
	}
	return t.CheckSentAfter(kvs[0].GetModRevision())
}
