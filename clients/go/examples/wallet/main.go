// Wallet makes random payments until its standard input ends, and then checks that each applied exactly once.
//
// Usage: wallet PAYMENTS_PER_SECOND CONCURRENCY ENDPOINT...
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/tideline"
)

const (
	accountCount   = 1000
	openingBalance = 1_000_000_000
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// makePayments prints the number of confirmed payments every 100 ms, and returns the change of each balance.
func makePayments(w wallet, runID string, accounts []string, rate, concurrency int) []atomic.Int64 {
	changes := make([]atomic.Int64, len(accounts))
	var confirmedCount atomic.Int64
	var isStopping atomic.Bool
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		exitOnError(err)
		isStopping.Store(true)
	}()
	go func() {
		for ; !isStopping.Load(); time.Sleep(100 * time.Millisecond) {
			fmt.Println("confirmed", confirmedCount.Load())
		}
	}()

	var payments sync.WaitGroup
	semaphore := make(chan struct{}, concurrency)
	makePayment := func(number int64) {
		payer, payee, amount := int(number%accountCount), rand.Intn(accountCount), 1+number%97
		id := runID + "-" + strconv.FormatInt(number, 10)
		exitOnError(w.transferMoney(context.Background(), payment{id, accounts[payer], accounts[payee], amount}))
		changes[payer].Add(-amount)
		changes[payee].Add(amount)
		confirmedCount.Add(1)
		<-semaphore
		payments.Done()
	}
	for number, startTime := int64(1), time.Now(); !isStopping.Load(); number++ {
		time.Sleep(time.Duration(number)*time.Second/time.Duration(rate) - time.Since(startTime))
		semaphore <- struct{}{}
		payments.Add(1)
		go makePayment(number)
	}
	payments.Wait()
	return changes
}

func main() {
	const usage = "usage: wallet PAYMENTS_PER_SECOND CONCURRENCY ENDPOINT..."
	if len(os.Args) < 4 {
		log.Fatal(usage)
	}
	rate, _ := strconv.Atoi(os.Args[1])
	concurrency, _ := strconv.Atoi(os.Args[2])
	if rate <= 0 || concurrency <= 0 {
		log.Fatal(usage)
	}
	client, err := tideline.NewClient(os.Args[3:], tideline.Options{Timeout: time.Minute})
	exitOnError(err)
	defer client.Close()

	ctx, w := context.Background(), wallet{client}
	runID := "go-" + strconv.FormatInt(time.Now().UnixMicro(), 36)
	accounts := make([]string, accountCount)
	for index := range accounts {
		accounts[index] = fmt.Sprintf("virginia/%s-%d", runID, index)
	}
	exitOnError(w.openAccounts(ctx, runID, accounts, openingBalance))
	changes := makePayments(w, runID, accounts, rate, concurrency)
	balances, err := w.getBalances(ctx, accounts)
	exitOnError(err)
	for index, account := range accounts {
		if expected := tideline.Int(openingBalance + changes[index].Load()); balances[index] != expected {
			log.Fatalf("%s has the balance %v, expected %d", account, balances[index], expected)
		}
	}
	fmt.Println("each payment applied once")
}
