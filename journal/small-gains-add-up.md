# Small gains add up

Several mechanisms were deleted because each gained less than 5%, or because a host setting could replace it. Small objects on 16 cores then fell from
127,000 to 113,000 requests a second, so they were restored.
