package main

import (
	"context"
	"errors"
	"fmt"

	"tideline.example/tideline"
)

type feedCommand struct {
	Cursor        hexString
	EndCursor     hexString `json:"end_cursor"`
	FromOldest    bool      `json:"from_oldest"`
	UntilPresent  bool      `json:"until_present"`
	Unordered     bool
	ConsumerIndex uint32 `json:"consumer_index"`
	ConsumerCount uint32 `json:"consumer_count"`
	MaxCount      int    `json:"max_count"`
}

func encodeFeedTransaction(t tideline.FeedTransaction) []any {
	changes := []any{}
	for _, change := range t.Changes {
		effect := encodeValue(change.Value)
		if change.Amount != nil {
			effect = fmt.Sprintf("amount:%d", *change.Amount)
		}
		changes = append(changes, []any{hexString(change.Partition), hexString(change.Item), effect, change.IsForeign})
	}
	return []any{hexString(t.Stamp), hexString(t.RequestID), t.IsPrimary, changes}
}

func readFeed(ctx context.Context, client *tideline.Client, c *command) object {
	options := tideline.FeedOptions{
		Cursor: []byte(c.Cursor), FromOldest: c.FromOldest, EndCursor: []byte(c.EndCursor), UntilPresent: c.UntilPresent,
		Unordered: c.Unordered, PartitionPrefix: string(c.Partition), ConsumerIndex: c.ConsumerIndex,
		ConsumerCount: c.ConsumerCount,
	}
	errStopped := errors.New("the consumer has stopped")
	result, transactions := object{"outcome": "error"}, []any{}
	err := client.ReadFeed(ctx, options, func(batch tideline.FeedBatch) error {
		for _, transaction := range batch.Transactions {
			transactions = append(transactions, encodeFeedTransaction(transaction))
		}
		result["token"] = hexString(batch.Cursor)
		if len(transactions) >= c.MaxCount {
			return errStopped
		}
		return nil
	})
	outcomes := map[error]string{
		nil: "ok", errStopped: "ok", tideline.ErrFeedUnavailable: "unavailable",
		tideline.ErrFeedOutOfRange: "out_of_range", tideline.ErrFeedRefused: "refused",
	}
	for target, outcome := range outcomes {
		if errors.Is(err, target) {
			result["outcome"] = outcome
		}
	}
	result["transactions"], result["message"] = transactions, fmt.Sprint(err)
	return result
}
