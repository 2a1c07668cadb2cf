package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tideline.example/tideline"
)

// A wallet keeps each account in one partition, with the items "balance" and "history/STAMP".
type wallet struct{ client *tideline.Client }

// A payment has an id that no other payment has.
type payment struct {
	id, payer, payee string
	amount           int64
}

func (w wallet) openAccounts(ctx context.Context, requestID string, accounts []string, balance int64) error {
	transaction := tideline.NewTransaction()
	for _, account := range accounts {
		transaction.CheckAbsent(account, "balance").Put(account, "balance", tideline.Int(balance))
	}
	return w.settleRequest(ctx, requestID, transaction)
}

// transferMoney is rejected if the payer lacks funds or the payee does not exist.
func (w wallet) transferMoney(ctx context.Context, p payment) error {
	if p.amount <= 0 {
		return fmt.Errorf("amount is %d; it must be positive", p.amount)
	}
	transaction := tideline.NewTransaction().
		Add(p.payer, "balance", -p.amount, tideline.Min(0)).
		Add(p.payee, "balance", p.amount, tideline.MustExist()).
		PutStamped(p.payer, "history/", tideline.Bytes(fmt.Sprintf("%d to %s", p.amount, p.payee)))
	return w.settleRequest(ctx, p.id, transaction)
}

// getBalances returns the balances at one point in time, by index in accounts.
func (w wallet) getBalances(ctx context.Context, accounts []string) (map[int]tideline.Value, error) {
	transaction := tideline.NewTransaction()
	for _, account := range accounts {
		transaction.Get(account, "balance")
	}
	result, err := w.client.ReadSnapshot(ctx, transaction, tideline.SnapshotOptions{Fresh: true})
	if err != nil {
		return nil, err
	}
	return result.Values, nil
}

// settleRequest repeats the transaction while its outcome is unknown. requestID makes it apply at most once.
func (w wallet) settleRequest(ctx context.Context, requestID string, transaction *tideline.Transaction) error {
	for {
		_, err := w.client.Execute(ctx, transaction, tideline.WithRequestID(requestID))
		var unknown *tideline.UnknownError
		if !errors.As(err, &unknown) || ctx.Err() != nil || errors.Is(err, tideline.ErrClosed) {
			return err
		}
		time.Sleep(unknown.RetryAfter + 100*time.Millisecond)
	}
}
