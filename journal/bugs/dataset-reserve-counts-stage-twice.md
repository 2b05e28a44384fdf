# The disk reserve of dataset copies counted the stage twice

- **Found by:** independent testing of a81d1ce (datasets), which introduced it.
- **Symptom:** Voters with 10 MiB more disk than `estimate` requires never copied a dataset of 0.4 MB, so the crash of its only holder stopped training.
- **Cause:** A copy left the whole working space free, although the stage's files already occupied a part of it.
- **Fix:** The node subtracts its files other than checkpoints and datasets. A dataset of up to 256 MiB leaves only the space of one snapshot and 16 MiB.
- **Failed attempt:** The subtraction alone. Three pins had taken a part of the working space, so 85 MiB free were still too little.
- **Cost:** A small dataset can shorten the update logs and displace checkpoints. A large one needs a listing of the data directory before each shard.
- **Tests:** In `dataset::tests`, `copies_reserve_only_the_unused_working_space` and `small_dataset_may_take_a_part_of_the_working_space`.
