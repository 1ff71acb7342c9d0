package keyspace

import "crypto/sha256"

// ListingKind names the attribute by which a listing entry finds its grant.
type ListingKind byte

// The kinds of listings. Their values are stored.
const (
	ListingByParent   ListingKind = 'p'
	ListingByResource ListingKind = 'r'
	ListingBySubject  ListingKind = 's'
	// ListingByGroup and ListingByMember find memberships, which are also in ListingBySubject.
	ListingByGroup  ListingKind = 'm'
	ListingByMember ListingKind = 'n'
	// ListingByGrantOwner and ListingByMembershipOwner find the records that have an owner.
	ListingByGrantOwner      ListingKind = 'o'
	ListingByMembershipOwner ListingKind = 'l'
	// ListingByRequester and listingByPending find access requests.
	// Reclamation relies on ListingByRequester following ListingBySubject.
	ListingByRequester ListingKind = 't'
	listingByPending   ListingKind = 'w'
	// listingOfUnnotified is the queue of the webhook.
	listingOfUnnotified ListingKind = 'x'
	// ListingOfShapes has no IDs. It schedules a principal's shapes for reclamation, which relies on it following ListingByRequester.
	ListingOfShapes ListingKind = 'u'
	// ListingOfSpellings does the same for the spellings of a subject, and follows ListingOfShapes.
	ListingOfSpellings ListingKind = 'v'
)

const listingHashLength = 8

// Listing identifies the grants with one value of one attribute. The hash keeps
// keys short; readers compare the stored grant to exclude collisions.
type Listing [1 + listingHashLength]byte

// PendingListing has the requests that no write has granted or closed.
var PendingListing = NewListing(listingByPending, "")

// UnnotifiedListing is a transactional outbox: the requests whose webhook has no recorded delivery.
// Apply fills it whether or not a node has a webhook. An entry is reclaimed with its request.
var UnnotifiedListing = NewListing(listingOfUnnotified, "")

// UnnotifiedOutcomeListing is the same for the outcomes of the requests that needed approval. It also has the
// pending ones, because a request can time out or be revoked without a write that names it.
var UnnotifiedOutcomeListing = NewListing(listingOfUnnotified, "outcome")

// NewListing returns the listing of the records whose attribute kind has value.
func NewListing(kind ListingKind, value string) Listing {
	hash := sha256.Sum256(append(make([]byte, 0, 128), value...)) // A constant capacity can be on the stack.
	result := Listing{byte(kind)}
	copy(result[1:], hash[:])
	return result
}

// NewListings returns one listing for each of values.
func NewListings(kind ListingKind, values []string) (listings []Listing) {
	for _, value := range values {
		listings = append(listings, NewListing(kind, value))
	}
	return listings
}
