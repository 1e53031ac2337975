package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/twinstep/twinstep/client"
)

// This runs an ensemble of a hundred members, and reads their checked outputs.
func Example() {
	ctx := context.Background()
	c, err := client.New(os.Getenv("TWINSTEP_TOKEN"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var jobs []client.Job
	for seed := range 100 {
		jobs = append(jobs, client.Job{
			Name:    fmt.Sprintf("member-%03d", seed),
			Program: "ocean",
			Steps:   200_000,
			Input:   fmt.Appendf(nil, "nx=16 ny=16 seed=%d wind=100", seed),
		})
	}
	// If this program is run again, it carries on with the same batch.
	if _, err := c.Submit(ctx, "ensemble", jobs, nil); err != nil {
		log.Fatal(err)
	}
	batch, err := c.Wait(ctx, "ensemble")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d of %d accepted\n", batch.Accepted, batch.Jobs)

	for output, err := range c.Outputs(ctx, "ensemble") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(output.Job, len(output.Data), "bytes")
	}
}

func ExampleClient_Verdicts() {
	c, err := client.New(os.Getenv("TWINSTEP_TOKEN"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	for v, err := range c.Verdicts(context.Background(), "ensemble") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(v.Worker, v.Ruling.Kind, "at step", v.Ruling.Step)
	}
}
