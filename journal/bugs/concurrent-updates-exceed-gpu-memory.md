# Concurrent updates exceeded the GPU's memory estimate

**Found by** `every_stage_of_the_8b_model_fits_its_estimate_and_a_12_gigabyte_card`, in two of eight runs, once the estimate had become tight.
With one Rayon thread it passed eight times.

**Cause.** A matrix's update and its download are two jobs. Between them, other threads computed their matrices, and each result stayed on the device.

**Fix.** One lock covers both jobs. The test then passed 16 times with 32 threads.
