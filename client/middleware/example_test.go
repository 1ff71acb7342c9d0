package middleware_test

import (
	"fmt"

	"polaris.example/grantd/client/middleware"
)

func ExampleJoinResource() {
	fmt.Println(middleware.JoinResource("db/orders", "42"))
	fmt.Println(middleware.JoinResource("db/orders", "a/b", "..", "**"))
	// Output:
	// db/orders/42
	// db/orders/a%2Fb/%2E%2E/%2A%2A
}
