# Public models of OpenFGA, SpiceDB and Cedar

Version 0.4.0 could express 39 of 60 public models, by a model's reading. The target for conditions, deny rules and the group of everyone was 52.
[The modelling guide](../../docs/modelling.md) has the result, 57. Neither the peers' files nor the two throwaway scripts are in this repository.

**OpenFGA and SpiceDB.** A script expands each relation of each object in the published data into a union of intersections. Direct users become a group,
and each intersection becomes a grant with a condition. Stored parameters become literals in that condition. The script writes one file for each published test,
with its check assertions, and runs `grantd test`. Two SpiceDB examples have only lists of expected subjects, from which it derived an allow or a denial for each user.
SpiceDB's "caveated" counts as a denial.

**Cedar.** A model translated the policies of the seven use cases, in their static form where there are two. The entities and the 37 requests are the published ones.
Attributes that a policy compares go into the context. The sales example's templates have no published data, and were left out.

What this does not show:

- Assertions about lists of objects or users were not run.
- The grants are materialized for the published data. An application must rewrite them when a relation between objects changes.
- Three to eight assertions say little about a Cedar model.
- The only exclusion, of built-in roles from deletion, depends on the resource alone. The exclusion of a group cannot be expressed.

The first run failed four models, all through the script: an integer literal for a double, SpiceDB's `#...` suffix, and the two examples without assertions.
No failure was a wrong answer of grantd.
