/* Macros of every model. */

/* -DREMOVED=NAME removes one safeguard. */
#ifndef REMOVED
#define REMOVED 0
#endif
#define HAS(safeguard) (REMOVED != safeguard)

/* `property` is a hidden variable, so that a counterexample names what it violates. */
#define REQUIRE(property, condition) property = (condition); assert(property)

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
