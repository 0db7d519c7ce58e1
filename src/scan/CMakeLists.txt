add_module(scan MODULES bridge storage LIBRARIES hwy::hwy roaring::roaring)
