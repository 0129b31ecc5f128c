# Seed 73005055 made no progress after three of six servers were destroyed

- **Found by** a sweep of the simulator.
- **Cause.** The simulated operator was wrong. A fourth server was drained, so the manager heard two of five and expired no dead session (L11).
  The operator ran the documented `remove-server` only if a destroyed server was still marked up.
- **Fix.** It counts servers as the manager does. It still acts only if status advises the command, and the checks are unchanged.
- **Test.** The seed, in `failed_seeds.txt`.
- **Cost.** None in the product.
