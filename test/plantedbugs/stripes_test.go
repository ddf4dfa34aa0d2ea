package plantedbugs

func checkStripes(failure string) check {
	return check{
		[]string{"./test/simulation", "-run", "^TestStripes$", "-stripe-seeds", "400", "-stop-at", failure}, failure,
	}
}

var stripeBugs = []bug{
	{"stripe is accepted without one acknowledgement", "cluster/ring/stripe_evidence.go",
		"acks[index:index+1], epoch); err != nil {", "acks[index:index+1], epoch); err != nil && index > 0 {",
		checkStripes("I1: blob")},
	{"stripe is accepted with a purged member", "meta/index/apply/stripes.go",
		"if queued == nil || queued.Blob != member {",
		"if queued == nil {\ncontinue\n} else if queued.Blob != member {",
		checkStripes("I2: stripe")},
	{"fragment of a deleted member is purged before its stripe", "meta/index/apply/stripes.go",
		"row.LiveMask &^= 1 <<",
		"t.logDeletion(row.Stripe.GetFragment(row.Stripe.FindMember(blob.ID)))\nrow.LiveMask &^= 1 <<",
		checkStripes("I5: .* deleted the indexed blob")},
	{"damaged stripe is not rewritten", "meta/index/apply/stripes.go",
		"t.enqueueBlob(member, indexquery.ReasonRewrite)", "_ = member",
		checkStripes("is not rewritten")},
	{"former owner drops a slot of a crowded group", "data/reconcile/scan.go",
		"&& !page.IsGroupAtRisk &&", "&&",
		checkStripes("P5: stripe")},
	{"fragment is lost while others are only unreadable", "data/reconcile/reconstruct.go",
		"case len(failures) >= c.countMissingShards():", "case len(failures) < 0:",
		check{[]string{"./internal/data/reconcile", "-run", "TestFragmentIsLost"}, "--- FAIL: TestFragmentIsLost"}},
	{"parity changes after its verification", "data/reconcile/encode.go",
		"stripe, err := stripecode.EncodeInPlace(id, code, s.members, shards)",
		"stripe, err := stripecode.EncodeInPlace(id, code, s.members, shards)\nif err == nil {\n" +
			"shards[code.DataCount][0]++\nstripe.ParityCRCs[0] = model.ComputeCRC(shards[code.DataCount])\n}",
		checkStripes("P3: stripe")},
}
