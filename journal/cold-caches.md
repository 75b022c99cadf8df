# Cold caches
