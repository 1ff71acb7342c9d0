// Package admission bounds the work that a server holds, and shares each bound
// between callers.
//
// Neither type has a per-caller quota to configure. A Limiter lets a caller hold
// at most a multiple of the capacity that is still free. One caller alone can
// thus use most of it, but never all, and a caller that holds little always
// finds room. A Gate adds a fair queue in front of the processors.
package admission

import "sync"

const (
	// freeCapacityMultiple is how many times the free capacity one caller may
	// hold. With n greedy callers, 1/(4n+1) of the capacity stays free.
	freeCapacityMultiple = 4
	// maxCostDivisor caps the cost of one request, so that a request of any size
	// is admitted beside one greedy caller.
	maxCostDivisor = 8
)

// Limiter bounds the total cost of admitted requests. It never blocks.
type Limiter struct {
	capacity int

	mutex sync.Mutex
	// usedCost is the sum of the accounts' costs, and is below capacity.
	usedCost int
	// accounts has an entry for each caller whose cost is positive.
	accounts map[string]*account
}

type account struct {
	caller string
	cost   int
	// turn has an element while a request of the caller is in a Gate's shared
	// queue. The caller's other requests wait for it in arrival order.
	turn chan struct{}
}

// Permit is the capacity that one admitted request holds.
type Permit struct {
	limiter *Limiter
	account *account
	cost    int
}

// NewLimiter returns a Limiter for a total cost of capacity.
func NewLimiter(capacity int) *Limiter {
	return &Limiter{capacity: capacity, accounts: map[string]*account{}}
}

// TryAcquire admits a request of caller, or returns false if that would exceed the caller's share.
func (l *Limiter) TryAcquire(caller string, cost int) (Permit, bool) {
	cost = max(min(cost, l.capacity/maxCostDivisor), 1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holder := l.accounts[caller]
	heldCost := cost
	if holder != nil {
		heldCost += holder.cost
	}
	if heldCost > freeCapacityMultiple*(l.capacity-l.usedCost-cost) {
		return Permit{}, false
	}
	if holder == nil {
		holder = &account{caller: caller, turn: make(chan struct{}, 1)}
		l.accounts[caller] = holder
	}
	holder.cost = heldCost
	l.usedCost += cost
	return Permit{limiter: l, account: holder, cost: cost}, true
}

// Release returns the capacity. Call it exactly once.
func (p Permit) Release() {
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	p.limiter.usedCost -= p.cost
	if p.account.cost -= p.cost; p.account.cost == 0 {
		delete(p.limiter.accounts, p.account.caller)
	}
}
